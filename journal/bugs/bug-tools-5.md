# tools-5: `adopt_host` on an existing VM was ignored

- **Found by:** a model tester.
- **How it showed:** A disabled VM was applied again with `adopt_host`. A second copy started beside the original domain.
- **Cause:** Only the creation of a VM read that field.
- **Fix:** At feature version 2, a new `adopt_host` makes a VM without an instance adopt its domain. A restore keeps the field, so
  that the original inventory does not count as such a change.
- **Test:** `LateAdoptionTest.StoppedVmAdoptsItsDomainInsteadOfLaunchingIt`.

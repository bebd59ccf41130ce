# connectors-14: no start checks libvirt's schema

**Found by** a model tester. A VM with `<read-only/>` instead of `<readonly/>` wrote that disk.

**Cause.** The start lacks `VIR_DOMAIN_START_VALIDATE`, which might refuse XML from libvirt's status file.

**Fix.** None was attempted yet. It is open.

**Test.** `test_definition_with_a_misspelled_element_does_not_start` is expected to fail.

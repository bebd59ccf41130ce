# clients-14: a repeated move was reported as failed

**Found by** a model tester. `vm relocate --wait` with the same key exited with 4.

**Cause.** The CLI read the source host before each request, so the repetition took the destination for the source.

**Fix.** The probe takes the source from the VM's history at the response's revision. A later move no longer hides a completed one, within the 12 transitions that the history keeps.

**Test.** `tests/system/test_command_outcomes.py`

# lead-9: the death of a storage helper kept VMs on lost storage

**Found by** a model's reading, and reproduced by a model tester.

**Symptom.** After a SIGKILL of the hung helper, `lost` became `unusable`, and the VM never moved.

**Cause.** The daemon's substitute reply counted as a misconfiguration, and nothing led from `unusable` to `lost`.

**Fix.** That reply no longer changes `lost`. A datastore that was ever available in this incarnation becomes `lost` once it misses its probes, also from `unusable`. A helper that keeps crashing still moves no VM.

**Test.** `HelperExitTest` in `tests/unit/storage`, with an exit before and after the loss is reported.

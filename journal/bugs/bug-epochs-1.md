# epochs-1: a VM did not restart after the hot-plug of an export with a higher epoch

**Found by** a model. The guest had got a block service disk whose export named an epoch above the VM's.

**Cause.** The export then refuses each lower epoch, and the next instance's was lower.

**Fix.** From feature version 2, storing such a disk raises the cluster's epoch floor.

**What remains.** An epoch over 65,536 above the VM's is ignored, because it could use up the epochs of a restore's generation.

**Test.** `test_vm_restarts_after_the_hot_plug_of_an_export_with_a_higher_epoch`, which was an expected failure, and `NextInstanceExceedsThePlausibleEpochOfAHotPluggedExport`.

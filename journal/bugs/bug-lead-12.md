# NVMe over TCP counted as unfiltered under native multipath

**Found by** a model's reading. A stall would have killed such a guest instead of freezing it.

**Cause.** The block device's parent is then the subsystem, which has no `transport` attribute.

**Fix.** The device counts as filtered if its subsystem has controllers, and all of them use TCP. Only a mock sysfs was tested.

**Test.** `NvmeSubsystemIsFilteredOnlyIfEveryControllerUsesTcp`, which failed before.

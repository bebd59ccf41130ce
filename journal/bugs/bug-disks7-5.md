# disks7-5: a restore refuses a hot-plugged disk that once had an overlay

**Found by** a model tester. The start works once the record that the error names is deleted. The fix of [guests6-7](bug-guests6-7.md) caused it.

**Cause.** A hot-plug leaves the record of a backing file for its check, and only the VM's next start replaces it.

**Open.** The refusal is the safe side. No fix was built.

**Test.** `RestoredVmStartsWithAHotPluggedFormerBackingFile` is expected to fail.

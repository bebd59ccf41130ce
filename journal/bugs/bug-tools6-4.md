# tools6-4: a restored VM that had never run wrote another VM's disk

**Found by** a model tester. The image had gone to another VM after the backup.

**Cause.** The image's owner record was checked only for a VM that had a disk record.

**Fix.** It is checked for every VM.

**Cost.** In a restored cluster, a new VM on an image that a VM of another name last wrote before the restore starts only once that record is deleted. The error names it.

**Test.** `RestoredVmThatNeverRanRefusesTheDiskOfAnotherVm`, which failed before, and the tester's script.

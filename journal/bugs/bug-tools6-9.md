# tools6-9: a restore refuses a VM that lost a disk while it was disabled

**Found by** a model tester. The backup was current, but the start was refused until the disk record was deleted, as the error says.

**Cause.** Only a running guest writes its record, so the record still had the removed disk.

**Why it stays.** That backup equals one from before a hot-plug of the disk, whose start would lose data. The refusal is the safe side.

**Test.** `RestoredVmStartsWithoutADiskThatWasRemovedWhileItWasDisabled` is expected to fail.

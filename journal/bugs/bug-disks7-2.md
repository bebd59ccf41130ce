# disks7-2: a restored cluster refuses a new VM on the path of a removed one

**Found by** a model tester. The start works once the record that the error names is deleted. The fix of [tools6-4](bug-tools6-4.md) caused it.

**Cause.** An owner record outlasts its VM and its image, and a start cannot tell a new VM from a restored one that never ran.

**Why it stays.** The refusal is the safe side, and the bug that the fix removed overwrote another VM's disk. No fix was built.

**Test.** `NewVmOfARestoredClusterStartsOnTheReusedPathOfARemovedVm` is expected to fail.

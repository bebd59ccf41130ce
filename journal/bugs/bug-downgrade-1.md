# downgrade-1: after a downgrade, a hot-plug may pause a guest of 0.6.0

**Found by** a model's reading. It was not reproduced.

**Cause.** Suspected: the supervisor has the daemon confirm the list `current-disks` before a hot-plug ([domains-7](bug-domains-7.md)). A daemon of 0.5.0 confirms nothing, and leaves that file in place.

**Fix.** None was attempted. Without the file, the supervisor reads the list that 0.5.0 writes. It is open.

**Test.** None.

# core2-4 = operator-18: the leader's failure during a join stopped the cluster

**Found by** two model testers. With three of four voters up, or two of two, no leader was elected.

**Cause.** The new voter's empty directory could have lost entries, so it counted only in the memory of the leader that had added it.

**Fix.** `host join` creates the state directory. A join token works once, so that voter has acknowledged nothing, and counts as any rebooted one; a copy of the directory is detected. No quorum gets smaller.

At first the new voter still counted as a copy, since the first snapshot that it receives can be the founding state ([core-2](bug-core-2.md)). Counting the newest voter in every election was rejected. After a further change of the voters, its quorums would not all intersect.

**Test.** Both cases of `test_new_host_completes_the_quorum` failed on 0.5.0.

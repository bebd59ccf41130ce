# core-10: a leader without peer TCP kept the leadership

**Found by** a model tester of the core. After one large entry, nothing committed, and a failed host was not recovered.

**Cause.** The leader asked only whether followers answered, and heartbeats are datagrams.

**Fix.** A leader reports no quorum once no answering follower has received anything for 15 s and three election timeouts. The others then elect a successor. No quorum rule changes. [core3-3](bug-core3-3.md) extends this to a stalled majority.

**Test.** `StalledReplicationTest.LeaderWhoseEntriesReachNobodyIsReplaced` failed before.

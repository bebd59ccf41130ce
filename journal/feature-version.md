# The feature version

**Problem.** A 0.4.0 replica skips an unknown command and ignores an unknown field, so any new feature would make the
replicas of a mixed cluster diverge. The upgrade tests compared the build with itself. `spec/feature_version.pml` shows that
waiting for every voter's report is not enough: a voter can report, be downgraded, and skip the raise.

| Question | Rejected | Chosen |
|---|---|---|
| Where the version lives | Only in the state: Raft and the store would have to decode payloads | Also in Raft's configuration, which both already see, and which takes effect at its append |
| An encoding that 0.4.0 discards | New message types: relays merge encoded messages by field number. A check by the sender: it misses a replaced host | A new value in the `trust` field of the leader's requests, which 0.4.0 validates and no follower reads |
| Where the gate runs | Only on the leader: a 0.4.0 leader appends an upgraded follower's unknown fields unchanged | On the proposing host too |
| A new field in an internal command | Withholding the command: a `Revoke` would wait for the upgrade | The field is cleared. Only a new kind or enum value is withheld |
| The frozen schema | A descriptor set, as a binary file | The highest number of each message, since 0.4.0's are contiguous |

The logs in `tests/unit/node/logs-0.4.0` failed at first with repeated audit records, and I suspected the hash index that
I had just edited. The test's reader merged each record into the previous one, so an empty entry repeated its predecessor.

## One previous version

**Problem.** Three releases could share a cluster. That cost 27 version branches outside the state machine, fallbacks in the CLI and the
supervisor, known issues that only old programs caused, and two old builds (20 CPU-minutes each) in every CI run.

| Question | Rejected | Chosen |
|---|---|---|
| A daemon that meets an older peer | Exiting: one forgotten host would stop every upgraded daemon. A new transport version: 0.6.0 must still be heard | Raft ignores the peer, which is only message loss, and the log and `status` name it |
| A peer of 0.6.0 below version 2 | Following it: the gate no longer knows the schemas of 0.4.0 and 0.5.0, whose replicas may still be members | Ignored too. A leader's requests already carry its version in `trust`. An empty disk answers other messages, since it cannot know |
| The raise after a cold upgrade | Waiting for every voter: the cluster would run at version 0 for as long as one host is dead, and need every branch | Raft refuses each other proposal until the raise. An old voter discards the requests that follow |
| How `preinst` learns the feature version | The API: a host has no token, and may have no quorum. `sqlite3`: the daemon locks the database | The 11 bytes of the format record, in the `raft.db` that the daemon has open. They cannot change, since 0.6.0 is released |
| Old rules of `apply` | Copies of the handlers in `migration/`: about 70 branches of one or two lines would duplicate whole handlers | The branches stay. Only the conversions moved. Recorded logs of each release guard them |

The logs of 0.6.0 come from its own state and placement tests and 16 simulator seeds, through a recorder patched into a copy of its
`ClusterModel` and simulated daemon: 487 logs in 286 kB. Unlike simulated logs alone, they have domain XML, datastores and local disks.

Wrong guesses:

- The review listed `kFollowsDevices` and `kFollowsJobPhases` for deletion. A running supervisor of 0.6.0 holds its guest during a disk switch
  only while the daemon sends them, so the daemon must send both for one more release. Only the new supervisor stops reading them.
- A domain's marker without a name looked obsolete. But a migration's source writes the target's marker, so a guest that a supervisor of 0.5.0
  migrated still has one under 0.6.0.
- The long Raft timers of version 0 looked like dead code. With the short timers, two statistical Raft tests fail (6 or 7 candidates among 81 voters,
  against a limit of 2; 225 of 300 seeds with a quorum, against over 225), because they run at version 0. The branch stays until they are examined.

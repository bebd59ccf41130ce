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

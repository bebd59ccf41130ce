# core-12: a configuration change stopped the VMs of a host behind the log

**Found by** a model tester of the core. A host behind a wrong MTU renewed its lease until another host joined.

**Cause.** It must ignore grants that name an unknown configuration, and the leader did not ask whether it was receiving the log.

**Fix.** The change is refused, with the cause, while a remaining voter has answered for three election timeouts without receiving what it lacks. That voter can still be removed. A change within those 3 s of the first lost entry is still accepted.

**Test.** `StalledReplicationTest.ConfigurationChangeWaitsForAFollowerThatReceivesNoEntries` failed before.

**Still open,** and expected to fail: `QuorumKnownIssueTest.ChangeOfVotersWaitsForAFollowerThatJustMissedAnEntry`.

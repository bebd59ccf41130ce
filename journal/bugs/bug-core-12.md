# core-12: a configuration change stopped the VMs of a host behind the log

**Found by** a model tester of the core. A host behind a wrong MTU renewed its lease until another host joined.

**Cause.** It must ignore grants that name an unknown configuration, and the leader did not ask whether it was receiving the log.

**Fix.** The change is refused, with the cause, while a remaining voter has answered for three election timeouts without receiving what it lacks. That voter can still be removed. A change first waits until each voter that answers has received the earlier entries, makes progress, or reaches that limit.

**What remains.** A fault can begin with the change's own entry, which no earlier check can see. The host must then lose its lease: it cannot count a majority of a configuration that it lacks (`spec/membership.pml`).

**Tests.** `StalledReplicationTest.ConfigurationChangeWaitsForAFollowerThatReceivesNoEntries` and `VoterChangeTest.ChangeIsRefusedIfAFollowerHasJustMissedAnEntry` failed before.

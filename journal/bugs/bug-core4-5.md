# core4-5: a daemon's restart moved healthy VMs onto a host without a service link

**Found by** a model tester of the core. After a restart of that host's daemon, or of the leader's, a rebalancing or a drain used the host. The handover then restarted those VMs.

**Cause.** A host was reported without its link only while its timer advanced. It does not for 5 s after the daemon's start, nor while a new leader lacks the others' health.

**Fix.** A loss now lasts until the host proves the link: the report also counts the timers of the leader and of the host's record. An outage of the link everywhere still excludes no host.
A daemon that was elected just after its start also planned with a report that predated its first view of `service_links`. With that setting, a new leader now plans only once it has each reachable host's health, or after 4 s.

**Failed attempt.** The first change alone passed the simulator's restarts, but not the tester's script, which now passes.

**Cost.** A host whose link returns during its daemon's restart gets VMs up to 5 s later. A new leader's first plan can wait for up to 4 s.

**Test.** `ServiceLinkHandoverTest.RestartOfADaemonMovesNoVmOntoTheAffectedHost` failed for 36 of 48 seeds. `NewLeaderMovesNoVmBeforeItKnowsTheServiceLinks` failed without the wait.

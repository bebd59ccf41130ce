# core4-5: a daemon's restart moved healthy VMs onto a host without a service link

**Found by** a model tester of the core. After a restart of that host's daemon, or of the leader's, a rebalancing or a drain used the host. The handover then restarted those VMs.

**Cause.** A host was reported without its link only while its timer advanced. It does not for 5 s after the daemon's start, nor while a new leader lacks the others' health.

**Fix.** A loss now lasts until the host proves the link: the report also counts the timers of the leader and of the host's record. An outage of the link everywhere still excludes no host.

**Cost.** A host whose link returns during its daemon's restart gets VMs up to 5 s later.

**Test.** `ServiceLinkHandoverTest.RestartOfADaemonMovesNoVmOntoTheAffectedHost` failed for 36 of 48 seeds.

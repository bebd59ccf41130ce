# known-D5: a slow launch is killed and repeated during an upgrade

**Found by** a model's fault test. In an upgrade from 0.4.0, two VMs on Ceph did so for six minutes, once.

**Cause.** Their launches took over 30 s ([review-campaigns-0.5.md](../review-campaigns-0.5.md)).

A watchdog of 0.4.0 forwards no progress of a launch.

**Fix.** In part. Once every daemon is upgraded, a launch that follows a timeout gets 120 s under such a watchdog. Before that, a longer timeout would do harm:
a leader of 0.4.0 revokes a host whose launch is unanswered for 45 s and the drain time, which stops all of its VMs.

**Test.** `LaunchTimeoutTest` failed before. `LaunchKnownIssueTest` is expected to fail. The run on Ceph was not repeated.

# lead-2, lead-3: a slow stop revoked a healthy host

**Found by** a model's reading, and reproduced by a model tester. During one guest's slow shutdown, a restart of the daemon, a short
blackout or a lower `shutdown_timeout_ms` got the host revoked and its other VMs killed.

**Cause.** `ProgressMonitor` had one timer for each operation, and compared it with the limit of the moment. One sample of lag cut that
limit to 15 s (lead-2), and so did a lower timeout. A restarted agent also counted the shutdown from zero, and the leader did not (lead-3).

**Fix.** Each operation has two timers.

- The first runs only while the host is behind the log and applies nothing. Its limit is 15 s, or the full one for an ordinary stop
  that the host has already applied.
- The second runs only while the host has applied the operation. Its limit never decreases. It restarts with the agent, whose run id
  accompanies each append response. Only eight restarts count, so that a crash loop cannot pin a VM.

Neither runs while the log commits nothing, and an answer counts as soon as it is appended. Without that, stalled disks on a majority
revoked the host too.

**Rejected.** Raft's boot id cannot identify an agent, because it outlives a daemon. Starting the agent's timer at the time in the state
would kill a guest early that was frozen meanwhile.

**Cost.** A host whose reports are lost is revoked up to 2 s later. One whose daemon hangs for good during an ordinary stop is revoked only
after that stop's own timeout.

**Test.** `SlowStopTest`.

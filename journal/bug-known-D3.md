# known-D3, known-D2: the timer of a service link handover restarted

**Found by** a model's reading and a model tester (known-D3), and by simulator seed 7086900907 (known-D2). A handover took 130 s instead of
50 s after two restarts of the affected daemon or two elections, and 64 s longer than its rack's with packet loss.

**Causes.**

1. A daemon that had not read its state, or had no answers yet, announced a working link.
2. With aggregated rounds only the leader receives every host's health, so its successor began at zero.
3. A link counts as down after two missed packets. After packet loss a host renews with voters that it otherwise never addresses, and
   their first answers showed every link as working. We inferred this cause; the seed passes with its fix.

**Fix.** A host can announce that it does not know, which pauses its timer. During a loss, a voter's first answer proves no link. The
leader sends its timers to the affected host, which repeats them in its health for 10 s unless the link returns. `spec/service_link.pml`
already assumed timers that only the link's return or an outage everywhere resets.

**Cost.** Each restart of the affected daemon pauses the timer for about 5 s. The leader sends one more datagram a second to each such host.
A restart of that daemon within seconds of an election can still lose the timer with aggregated rounds.

**Tests.** The three `ServiceLinkHandoverTest.TimerSurvives...` cases, and the seed in `test_simulator.py`.

**Still open,** and expected to fail: `RecoveryKnownIssueTest.ServiceLinkTimerSurvivesARestartDuringAnElection`.

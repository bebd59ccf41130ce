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

**Tests.** The three `ServiceLinkHandoverTest.TimerSurvives...` cases, and the seed in `test_simulator.py`.

## Restarts of a daemon

**The affected daemon, during an election.** Both copies of the timers were in memory. The host now keeps its copy in a trailer of its
grant record, which 0.5.0 ignores. The test is `TimerSurvivesARestartDuringAnElection`.
In one run with the real daemons, the record survived an upgrade from 0.5.0, a downgrade and a second upgrade.

**Another daemon, at three or four hosts.** The simulator found it (`--only service-links --hosts 4`, seeds 2283, 3397 and 3845): the handover began
after about 95 s, and missed P3. Three things passed for an outage of the link everywhere: that daemon's missing health, its first answers, which
could all be from the affected host, and the other hosts' lack of its answers. Each now pauses the timer instead.
Fixing only the first left all three seeds failing. The test is `TimerSurvivesARestartOfAnotherDaemon`.

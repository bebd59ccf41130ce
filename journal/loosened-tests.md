# Tests that were loosened before 0.6.0

Models that had not written these changes tried the strict forms again. The ids are those of a model's audit of 0.5.0.

| Id | Strict form | Verdict |
|---|---|---|
| test-2 | Two short losses of a service link, 10 s apart, move no VM. | Restored, except where an affected daemon is down for most of that gap: 4 of 4,000 seeds. The system fails that case, which is now the expected failure `TwoShortServiceLinkLossesMoveNoVmIfTheDaemonIsDownBetweenThem`. Nobody sees the link return, so it looks like one long loss with a restart, whose timer must continue for P3 ([known-D3](bugs/bug-known-D3.md)). |
| test-5 | A crashed host is fenced within one lease and 3 s, also after a tolerated blackout. | The system fails it, because of the [grace period](stall-grace.md): a dead host is as silent as a rack that returns 20 s late. The strict form is the expected failure `HostThatCrashesInAToleratedBlackoutIsFencedAfterOneLease`, which also requires the fence within 28 s. The lab's check still excuses those 25 s. |
| test-6 | No VM lacks a writer during 120 s with a majority, whatever its own faults. | Restored as `check_recovery_time` of the strict checker, with a falsification. |
| test-7 | A datastore's loss never ends. | As strict. The old run ended at most 90 s after the loss: 60 s for the move and 30 s of stability. The new one makes the same checks before the storage returns at 90 s, and only then adds the drain. |
| test-9 | A power loss during an uncommitted removal needs no operator. | The system fails it. It is the expected failure `AllVotersElectALeaderAfterAPowerLossDuringARemoval`. The random test overrides only in that case, and then requires progress. |
| test-10 | Over 225 of 300 seeds end with a quorum. | Restored. |
| test-11 | A VM's end has a cause within 1 s of its connection's close. | The strict form was wrong: the storage filter closes the connection of a VM that lives on. A cause is still required before the VM could have reconnected, and the freeze needs its own. |
| test-13 | Everything settles within 120 s. | The strict form was wrong for a rebalancing, whose serial moves no promise bounds. Each VM must still have settled once, no other VM or host may be unsettled after 120 s, and each move has 20 s. |
| test-14 | A minority is lost with requests pending, and each surviving host is checked. | Restored: each voter gets an `enable` just before the loss, and a host that was added meanwhile may not be fenced either. The wait for earlier requests stays, because a late removal can turn the minority into half of the voters. |
| test-15 | Stale disks are restored regardless of changes of the voters. | The system fails it, and loses entries. It is the expected failure `UndetectedRollbackOfOneVoterLosesNoEntry`: four voters, a removal and one stale disk. |
| test-16 | A start follows a SCSI fence within 5 s. | The strict form required a second writer's window: LIO executes accepted writes after the preemption. The 5 s still hold for Ceph and `trust_abort`, and after the drain time of 10 s otherwise. |
| test-18 | Each cell of the packing benchmark reaches 99.5%. | The system fails it in one cell, with 662 of 673. The benchmark now prints that as a known issue, and still fails below 98%. |
| test-19 | The image-lock test and the libvirt handover use an 8 s lease. | They were written with 24 s, and never loosened. Both passed once with 8 s, at a load average of 50 to 75. The suite keeps 24 s. |
| test-20 | The relay tests run 104 hosts with the default threshold. | As strict from 8 cores on, as in CI. On fewer, they run the same assertions on 24 hosts, and say nothing about the default threshold. |
| test-21 | The request goes to the daemon that has just restarted. | Restored, after that daemon's `/readyz`. |
| test-22 | The next fault follows a hypervisor's return at once. | The strict form was wrong: a relocation to a host that still counts as unresponsive must be refused. The wait adds a limit of 5 s, which the old form lacked. |
| test-23 | The sanitizers run every test. | Restored for ASan, in a second build, where the test passes. UBSan's vptr check needs a descriptor that the test withholds, and its report cannot be suppressed without recovery. |
| test-24 | A simulator run has 1,800 s, and a mutant's test sees four failures. | As strict. The timeout is real time at the lowest priority, and every limit of the product is virtual. The expected report must now be among fewer failures, which is stricter. |
| test-25, test-29 | With the default action, the VMs of a rack that misses a cold start run again within 25 s. | The system fails it, because of the [grace period](stall-grace.md). It is the expected failure `VmOfAHostThatMissesAColdStartRunsAgainWithin25Seconds`, which also requires the recovery within 40 s. |
| test-30 | Three tests run with the default action. | They assert a kill, which was the default then, so selecting it keeps them as strict. The new default has `test_network_outage_pauses_and_resumes_every_vm`, and now `test_host_that_missed_the_disarm_pauses_and_resumes_its_vms`. Freezes of a QEMU migration's source and target passed once each, and are not in the suite. |
| test-31 | Migration faults with QEMU use an 8 s lease. | As strict. The pauses scale with the lease, an assertion keeps the stop budget of 8 s, and the stand-in cases use 8 s. All nine cases passed once with 8 s, at a load average of 50 to 75. |
| test-32 | A dead host is fenced within 2 s of the arm. | Restored at the 8 s lease. At 45 s it was wrong, since a live host is revoked unless the leader waits one grant period for retractions. The limit there is now 2.5 s instead of 4 s, and the fence takes 2.4 s. |
| test-33 | Random seeds catch `lease_assumed_lease_never_raised`. | As strict. The grant record makes that bug harmless in the seeds. `RestartedDaemonAssumesALongerLeaseThatItHadNotStored` erases the record, and must pass without the bug and fail with it. |
| test-34 | The strict checker's own tests count `elections` and `lease-log`. | Still looser, after no recorded failure: a 1 s stall of the test machine violates both. Each keeps its falsification, and the campaign applies both to every run. |
| test-35 | No write follows the deadline, and a majority is connected at one instant. | Both forms were wrong: a held write was sent in time, and grants add up over time. The first excuse was too wide, though. It now covers one write of each VM, and only if the hold covered the deadline. |
| test-36 | Each revocation follows a fault, and a majority acknowledges each `enable`. | The first form was wrong: the excused incarnation never had a lease, and its host crashed between the append and the election. The second excuse was too wide. It now applies only while admission control is on, and not if a packing proves the headroom ([checker-1](bugs/bug-checker-1.md)). |

Test-1, 3, 8, 12, 17 and 26 to 28 are in [the testbed's list](loosened-testbed-tests.md), and test-4 is with [known-C1](bugs/bug-known-C1.md).

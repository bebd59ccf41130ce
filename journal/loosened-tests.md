# Tests that were loosened before 0.6.0

A model that had not written these changes tried the strict forms again. The ids are those of a model's audit of 0.5.0.

| Id | Strict form | Verdict |
|---|---|---|
| test-2 | Two short losses of a service link, 10 s apart, move no VM. | Restored, except where an affected daemon is down for most of that gap: 4 of 4,000 seeds. The system fails that case, which is now the expected failure `TwoShortServiceLinkLossesMoveNoVmIfTheDaemonIsDownBetweenThem`. Nobody sees the link return, so it looks like one long loss with a restart, whose timer must continue for P3 ([known-D3](bug-known-D3.md)). |
| test-5 | A crashed host is fenced within one lease and 3 s, also after a tolerated blackout. | The system fails it, because of the [grace period](stall-grace.md): a dead host is as silent as a rack that returns 20 s late. The strict form is the expected failure `HostThatCrashesInAToleratedBlackoutIsFencedAfterOneLease`, which also requires the fence within 28 s. The lab's check still excuses those 25 s. |

Tests without a row were not examined again here.

# core2-8, core2-9: the printed tolerated blackout was too long under delay

**Found by** a model tester. On a delayed link, a blackout slightly shorter than the one that `status` printed cost the host its lease
(core2-8), and so did an even shorter downtime of its daemon (core2-9).

**Cause.** The figure deducted one round trip, for the renewal after the blackout. A blackout also loses the renewals and grants that are in
transit when it begins, so the last effective renewal is up to one more round trip older. A new daemon also needs a handshake first.

**Fix.** `LeaseHolder::get_tolerated_blackout` deducts all three. The protocol is unchanged, so the manual's single round trip stays a known issue.

**Cost.** For a plain blackout, the figure is one round trip too low.

**Test.** `LeaseToleranceTest.SurvivesTheReportedBlackoutUnderDelay`, which adds a handshake's round trip to the blackout.

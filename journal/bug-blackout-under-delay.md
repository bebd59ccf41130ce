# The printed tolerated blackout was too long under delay

**Found by** a model tester. On a delayed link, a blackout slightly shorter than the one that `status` printed cost the host its lease.

**Cause.** The figure deducted one round trip, for the renewal after the blackout. A blackout also loses the renewals and grants that are in
transit when it begins, so the last effective renewal is up to one more round trip older.

**Fix.** `LeaseHolder::get_tolerated_blackout` deducts both. The protocol is unchanged.

**Cost.** None.

**Test.** `LeaseToleranceTest.SurvivesTheReportedBlackoutUnderDelay`.

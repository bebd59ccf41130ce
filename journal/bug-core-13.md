# core-13: a stalled stream never moved to the healthy link

**Found by** a model tester of the core. A follower whose first link dropped large packets served no read.

**Cause.** The small handshake succeeded, which erased the link's failure.

**Fix.** A stream that is replaced for a stall counts as a failure of its link. The answer of `/readyz` on such a host is a separate part of this report, in the API.

**Test.** `ReconnectPolicyTest.ReplacesAStalledStreamOnAnotherLink` failed before.

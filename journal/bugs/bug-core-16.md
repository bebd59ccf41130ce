# core-16: repeated short stalls postponed a revocation without limit

**Found by** a model tester. With 0.9 s of network in every 5.13 s, a dead host was not revoked in 842 s.

**Cause.** The limit of the grace period counted the gaps between the answered renewals of one period of contact. That omits one renewal
interval of each period on average, and so all of a period with one renewal. `spec/stall.pml` counts every tick of contact.

**Fix.** A period between two stalls that is shorter than the grace period counts one renewal interval more. A single stall is unaffected.

**Cost.** A period that is much shorter than a renewal interval is overcounted, so the limit can come after 33 to 40 such stalls.

**Test.** `StallTest.ShortPeriodsOfContactCountTowardTheLimit`.

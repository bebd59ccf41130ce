# core-13: a stalled stream never moved to the healthy link

**Found by** a model tester of the core. A follower whose first link dropped large packets served no read.

**Cause.** The small handshake succeeded, which erased the link's failure.

**Fix.** A stream that is replaced for a stall counts as a failure of its link. `/readyz` answered 200 there, because it tested a flag that stays set after the first read. It now needs a linearizable read within 3 s, so it also fails while the cluster has no leader.

**Test.** `ReconnectPolicyTest.ReplacesAStalledStreamOnAnotherLink` failed before. `StaleViewTest.HostThatIsBehindIsNotReadyAndMarksItsEvents` covers `/readyz`.

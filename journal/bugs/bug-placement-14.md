# placement-14: an unsatisfied affinity rule hid a shortfall

- **Found by:** A model tester.
- **How it showed:** A loss was called survivable and left a VM queued.
- **Cause:** The headroom ignored a misplaced peer, which binds the group after the fence.
- **Fix:** The headroom binds the lost members to that peer.
- **Test:** `PredictionInputsTest.MisplacedPeerBindsTheLostMemberOfItsGroup`.

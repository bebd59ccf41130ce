# placement-19, operator-14: wrong reasons

- **Found by:** A model tester.
- **How it showed:** A drain that a quarantine blocked "waited for its turn", and a queued VM cited a wait that had long ended.
- **Cause:** Explanations ignored quarantines, and took the last entry's time for the current one.
- **Fix:** They use both.
- **Test:** `MoveConditionsTest.QuarantineExplainsABlockedDrainUntilItEnds`.

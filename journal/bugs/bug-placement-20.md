# placement-20: a new rule picked the pinned VM

- **Found by:** A model tester.
- **How it showed:** Neither VM moved.
- **Cause:** Priority and id alone chose the VM that stays.
- **Fix:** At feature version 2, a VM that no other host can run stays.
- **Test:** `MoveConditionsTest.NewRuleMovesTheVmThatIsNotPinned`.

# connectors-9: A VM can get another VM's UEFI variables

- **Found by:** A model tester.
- **How it showed:** After a host failure the second VM took the file, and the first was not recovered.
- **Cause:** The file had no claim.
- **Fix:** That of [guests-5](bug-guests-5.md).
- **Cost:** None.
- **Test:** `RefusesUefiVariablesOfAnotherVm` in tests/unit/state/followed_disks_test.cc.

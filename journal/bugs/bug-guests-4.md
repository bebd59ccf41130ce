# guests-4: an edited inventory turns off the refusal of stale ones

- **Found by:** A model tester.
- **How it showed:** After a block copy and a corrected inventory, the older inventory was accepted, and the failover used the old image.
- **Cause:** An accepted XML without the revision reset it to 0.
- **Fix:** An accepted XML inherits the stored revision when its entry applies.
- **Cost:** Needs feature version 2.
- **Test:** `EditedInventoryKeepsTheRefusalOfOlderOnes` in tests/unit/state/followed_disks_test.cc.

# history-11: concurrent requests store one UUID twice

- **Found by:** A model tester.
- **How it showed:** Two VMs that were added at once through two hosts were both stored.
- **Cause:** Only the receiving host's state was checked.
- **Fix:** The leader repeats the check on the state at the end of its log.
- **Cost:** The leader parses each changed XML once more.
- **Test:** `LeaderRefusesUuidOfConcurrentRequest` in tests/unit/state/followed_disks_test.cc.

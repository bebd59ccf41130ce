# operator-4: `backup --stale` counted a removed host

- **Found by:** a model tester.
- **How it showed:** A removed host kept running, and another took its name. The command reported a majority and no missing
  change, but lacked an acknowledged VM.
- **Cause:** Answers were matched to voters by name.
- **Fix:** A backup has each host's id and that of its source. Only an answer whose id is a voter of the newest state counts as
  verified.
- **Cost and limits:** Hosts that run 0.5.0 send no id, so the command says that changes may be missing.
- **Test:** `test_stale_backup_does_not_count_a_removed_host_of_the_same_name`.

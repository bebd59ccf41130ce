# tools-4: `backup --stale` replaced a newer backup

- **Found by:** a model tester.
- **How it showed:** The only surviving host was behind the daily backup, and its state overwrote that file.
- **Cause:** The command did not read the file that it replaced.
- **Fix:** It refuses to replace a later, committed revision of the same cluster. A later file from `--stale` may hold uncommitted
  entries, so it is replaced, and kept under another name.
- **Test:** `test_stale_backup_keeps_a_newer_file`.

# clients-5, history-6: concurrent `rule set` commands lost a change

**Found by** a model tester. Both exited with 0, and one reverted the other.

**Cause.** The command read the rule and replaced it without `If-Match`.

**Fix.** It sends the `ETag` of its read, and reads again after a refusal, like `vm set`. The only other read-modify-write of the CLI was that of the trusted CAs; see `bug-tools-7.md`.

**Test.** `test_concurrent_rule_edits_lose_no_list` in `tests/system/test_overlapping_commands.py`.

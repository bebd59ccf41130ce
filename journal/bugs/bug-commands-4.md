# `rule add --wait` succeeded after the rule's removal

**Found by** a model tester. Another request removed the rule, the VM never left the forbidden host, and the command exited with 0.

**Cause.** The wait took a VM that was no longer misplaced for one that had moved.

**Fix.** The wait fails if one of its rules is gone. It also fails if a VM ceases to be misplaced on the same host, unless its rules are unchanged and a peer's move can explain it. That covers edited rules, tags and labels, provided that one poll has seen the VM misplaced. After its first poll, `rule add` or `rule set` also compares the stored rule with the requested one.

**Test.** `test_wait_for_a_rule_fails_after_its_reversal` and `test_wait_for_a_rule_fails_after_an_edit_before_the_first_poll`. The first fails on 0.5.0, and the second also before the comparison was added.

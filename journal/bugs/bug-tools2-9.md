# tools2-9: a second `host join` added a voter that could not start

**Found by** a model tester. The host had joined, and been removed before its first start. It was a regression from creating the state at the join.

**Cause.** Only the default state directory was checked before the commit.

**Fix.** The join checks the configured one, and leaves its token unused.

**Test.** `test_second_join_refuses_the_state_of_the_first`, which fails without the fix.

# core3-4: a join with an unknown outcome got no intact state

**Found by** a model tester of the fixes. [core2-4](bug-core2-4.md) then recurred.

**Cause.** The command returned before it created the state.

**Fix.** It creates the state in that case too.

**Test.** None in the repository; the tester's script was rerun.

# known-D10: a reset of all hosts after a crash gave 145 s of outage (open)

- **Found by:** A model's fault test.
- **How it showed:** See stall-grace.md.
- **Cause:** 38 s before the second fault, its 41 s, one lease of 46 s, and a wait of 20 s for the missing host.
- **Fix:** None. Without the wait, 125 s remain, and the lease cannot be shortened because no voter has its grant record. The
  leader cannot tell the crashed host from one that boots slowly.

**Still open,** and expected to fail: `RecoveryKnownIssueTest.ResetOfAllHostsDuringARecoveryKeepsItWithinTwoMinutes`.

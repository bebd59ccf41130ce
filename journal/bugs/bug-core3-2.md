# core3-2: a late founder counted as a copy

**Found by** a model tester of the fixes. Three of four voters elected nobody. This was a regression from [core-2](bug-core-2.md) and [core2-1](bug-core2-1.md); their test had shown it, and was wrongly changed to five voters.

**Cause.** Every founding state was suspect once the founding was over.

**Fix.** It is suspect only if the replicated state says that its host has joined. A voter that acknowledged entries but never joined is an undetected stale disk, as in 0.5.0.

**Test.** `LateFounderTest.ReplacesAFailedFounderInTheQuorum` failed before.

# placement-13: `plan` named wrong hosts

- **Found by:** A model tester.
- **How it showed:** 9 of 13 VMs went elsewhere.
- **Cause:** The prediction did not know that the leader gets fewer starts, and advanced its clock too early.
- **Fix:** It gets the leader and the current time. A leader that was elected after the failure, which no prediction can know,
  takes a full share; that part has no test.
- **Cost:** Such a leader launches more VMs.
- **Test:** `PredictionTest.GivesTheLeaderAsFewStartsAsTheRecovery`.

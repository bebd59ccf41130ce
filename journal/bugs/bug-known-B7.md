# known-B7: a request became valid during its admission check

- **Found by:** A model's reading.
- **How it showed:** In a simulated cluster, a creation that a concurrent removal made valid ended the headroom.
- **Cause:** A command that the checked state refuses passed the check.
- **Fix:** If the state has changed and the command could now apply, the leader returns the refusal of the checked state.
- **Cost:** That refusal is not in the log.
- **Test:** `AdmissionTest.RequestThatBecomesValidDuringItsCheckIsNotAppliedUnchecked`.

# placement-7: a stable run did not reset the restart count

- **Found by:** a model tester.
- **How it showed:** A VM ran for 65 s, was recovered from a host failure, and entered `error` at its next crash.
- **Cause:** Only a crash of the same instance reset the counts.
- **Fix:** At feature version 2, the VM keeps the time since which its guest has run, across migrations. Each end of the instance
  resets the counts after 60 s.
- **Cost and limits:** The time from a host's failure to its fence counts as running.
- **Test:** `FailureCountTest.StableRunResetsTheCountsHoweverItEnds`.

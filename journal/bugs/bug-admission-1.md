# admission-1, placement-11: the headroom ignored the hosts' health

- **Found by:** A model tester.
- **How it showed:** A crashed host counted as capacity until its revocation, and a dead witness or a failing state disk as a
  voter.
- **Cause:** The headroom was a function of the committed state alone.
- **Fix:** It takes the silent hosts and the disk faults, and its caches follow them. A request must keep the headroom both if a
  silent host returns and if it does not.
- **Cost:** A check can take twice as long while a host is silent.
- **Test:** `SilentHostIsNoCapacity`, `SilentWitnessAndFailingDisksDoNotVote`.

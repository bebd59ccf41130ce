# known-B13: a starting daemon listed a healthy peer as silent (no longer present)

**Found by** a model in the lab, in 7 of 32 starts of an early version. The list of known bugs could not tell whether it was fixed.

**Guard.** `PeerHealth::is_unreachable` counts the silence timeout from the daemon's start at the earliest, and that timeout is at least four
renewal intervals.

**Test.** `SilenceTest.StartingDaemonListsNoHealthyPeerAsSilent` makes 32 starts in each renewal mode. It passes on 0.5.0's lease code too.

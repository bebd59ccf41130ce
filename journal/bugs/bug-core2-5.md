# core2-5: a removal left a majority that could not work

**Found by** a model tester of the core. Of the two remaining hosts, one had a failing disk, or they reached each other only through the removed one.

**Cause.** The check counted every verified voter that answered.

**Fix.** A voter with a disk fault no longer counts for a change of the voters. Raft does not know of relays, so the leader also asks each
voter how many others it reaches directly. It refuses a removal or an addition after which a host that has a majority would have none. Only an
odd number of voters needs that poll. Voters of 0.5.0 do not answer it. With aggregated rounds, a follower counts those that it reaches through a collector.

**Cost.** One round trip. A refusal takes 2.5 s, and so does a change during an upgrade.

**Tests.** `test_removal_that_needs_a_failing_disk_is_refused` failed on 0.5.0, and `VoterChangeTest` before the poll.

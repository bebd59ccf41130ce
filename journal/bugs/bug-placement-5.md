# placement-5: an affinity group's first member stranded the others

- **Found by:** A model tester.
- **How it showed:** One member started on a host too small for the group, and the other stayed queued beside an empty host.
- **Cause:** Members were placed one by one, and nothing moved a running member for a queued one.
- **Fix:** The first member gets a host on which room can be made for all. Running members migrate live to where a queued one
  fits. A first attempt let a member of low priority displace higher ones, which the `recovery_quality` test caught.
- **Test:** `AffinityGroupStartsWhereAllOfItCanFit`, `RunningMembersMigrateToWhereTheirQueuedMemberFits`.

# known-B4: a rack that fails in two waves leaves VMs queued

- **Found by:** A model's reading. A model tester reproduced it on real processes, and that script still shows it after the placement fixes.
- **How it showed:** The cluster was filled until admission control refused more, and one rack's hosts failed in two waves. VMs stayed queued, although `plan` had called the loss survivable.
- **Cause:** The first wave fragmented the capacity that the later ones needed. The solution for hosts that were already silent was lost in an election.
- **Fix:** Each plan that recovers VMs of one rack also checks the loss of that rack's other hosts. If that is no longer survivable, it follows the
  headroom's solution for the whole rack. The solver is deterministic, so a new leader finds that solution again by undoing the earlier waves.
- **Failed attempt:** Without a bound, one plan took 5 s with 250 hosts in a rack, which would depose the leader.
- **What remains:** A plan packs at most 20,000 VMs, which covers 20 waves of 1,000, and skips racks of over 4,000. Requests between the waves change the problem.
- **Cost:** With 80 hosts, the plan for one failed host takes 3 ms of CPU time at 60% utilization, and up to 91 ms at 75%. In a nearly full cluster, it may ignore a soft rule.
- **Test:** `RecoveryTest.SurvivableRackRecoversInDistantWavesAndAcrossElections` failed for 40 of 40 seeds with distant waves, and for one with elections alone.
  The tester's script passes, three times for each variant. So did 216 survivable racks of the benchmark's mixed fleets, lost one host at a time.

# testbed-4: a host's periodic probes starve a launch

**Found by** CI: in `iscsi cluster-stall power-loss`, a recovered VM needed 112 s from `starting` to `running`, and missed P3 (171 s).

**Cause.** Every 10 s, `qfenced` started three `qfence-libvirt` probes, which inherit its `CPUWeight=1000`. On an emulated host with one vCPU each
costs 0.8 s, and together they used 11.2 s of CPU in 40 s, with no fault. When the host was slower, each probe reached its timeout, which equalled
its interval, and was killed and started again at once. libvirtd, with a weight of 100, got the remaining CPU time for the launch.
The journal of the failed run shows a killed probe in each of those intervals. Why that host was slower than usual is not known.

**Fix.** `PeriodicProbe` holds the schedule of all three. The interval is 50 times the CPU time of the previous run, between 10 and 60 s.

**Cost.** Where a probe takes over 0.2 s of CPU time, a change of the offers or a hung libvirtd is noticed later. Other hosts are unaffected.

Run side by side at a load average of about 30, the old code needed 73 to 96 s for the first launches and missed P3 (126 s); the new code needed 45 to 51 s, and recovered in 103 s.

**Test.** `HypervisorProbeTest`; both `ExpensiveProbes` cases failed before the fix.

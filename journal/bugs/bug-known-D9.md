# known-D9: slow launches and boots miss two minutes

**Found by** a model's fault test. Linux and UEFI guests took 242 to 373 s ([review-campaigns-0.5.md](../review-campaigns-0.5.md)).

**Cause.** Not established, and no run with KVM exists. The testbed's `--control-launch` times a boot sector guest's launch with and without the cluster. One pair on Ceph, at a load average of about 49 on 32 cores, gave the first write after 29.3 s through qfence, and after 35.2 s through `virsh` without the daemon.
Emulation also slows qfence itself: on one host with two vCPUs, `qfenced` and its helpers used 307 s of CPU in 450 s of a random run, and a launch there took 106 s. Linux and UEFI guests were not measured.

**Fix.** None was attempted yet. It is open.

**Test.** The full suite's P3, which excuses a slow launch only for a boot-sector guest, by a control ([testbed-5](bug-testbed-5.md)).

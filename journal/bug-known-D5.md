# known-D5: a slow launch is killed and repeated during an upgrade

**Found by** a model's fault test. In an upgrade from 0.4.0, two VMs on Ceph did so for six minutes, once.

**Cause.** Their launches took over 30 s ([review-campaigns-0.5.md](review-campaigns-0.5.md)).

**Fix.** None was attempted yet. It is open.

**Test.** None.

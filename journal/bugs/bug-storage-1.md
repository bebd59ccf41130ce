# storage-1 and storage-10: a storage outage of all hosts killed VMs

**Found by** a model tester, on the testbed with Ceph.

**Symptom.** VMs were killed in order to move them to a host that had rebooted during the outage (storage-1), or whose daemon had just started (storage-10).

**Cause.** A destination counted as stable for lack of contrary evidence. The change from `unusable` to `available` set no time, and a new daemon keeps the committed `available` until it has missed six probes.

**Fix.**

- Every change to `available` starts the failure timeout.
- A datastore counts its losses. Each host reports the count at which its latest successful probe began, and is a destination only if that is the current one.
- The storage of `qfenced.toml` had both faults, and has no such report. The leader therefore uses no destination that it has heard for less than 8 s, or that joined during a loss less than 25 s ago. This also protects datastores below feature version 2.

**Cost.** Each loss costs one report from each host of the datastore. A move can wait for up to 8 s after an election, and for one probe if `failure_timeout_ms` is below 7 s.

**Tests.** The two `HostThat...IsNoDestination` tests and `HostStorageTest` in `tests/unit/storage`.

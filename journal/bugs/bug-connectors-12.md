# connectors-12: a Ceph fence blocklists another client of the host

**Found by** a model tester, on the testbed. It stays open.

**Symptom.** A program that had the VM's image open on the same host when the guest started is blocklisted with the guest, for ten years.

**Cause.** librados ties no client to a process, so an inspection records each watcher with the host's address.

| Option | Why it was not built |
|---|---|
| Record only the lock's owner | A guest that has not written holds no lock, and another client can hold it. |
| Record nothing if there are several candidates | Gives up the second barrier to spare the other client. |
| Subtract the watchers from before the launch | Safe, and the likely fix. Each launch would have to wait for that list, and adoptions and later declarations would stay uncovered. |

`ceph osd blocklist rm` undoes it once the host has rejoined.

**Still open,** and expected to fail: `test_ceph_fence_blocklists_only_the_guest`.

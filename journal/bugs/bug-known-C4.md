# known-C4: an RBD snapshot in a storage stall restarts the guest

**Found by** a model's fault test. See [guest-health.md](../guest-health.md).

**Cause.** Ceph blocklists the guest, which holds the image's lock and does not answer.

**Fix.** None was attempted yet. It is open.

**Test.** `test_rbd_snapshot_blocklists_no_stalled_guest` is expected to fail. It stops QEMU instead of cutting the network.

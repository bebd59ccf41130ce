# known-A8: another local Ceph client could be recorded in place of the guest

**Found by** a model's reading.

**Symptom.** An image whose lock belonged to a local client without a watch counted as protected, although its fence would miss that client.

**Cause.** An inspection recorded the watchers with the host's address. A guest whose watch has lapsed is not among them.

**Fix.** Such a guest still holds the image's lock. The inspection fails, and is repeated, while the lock's owner is local, has no watch, and is not a client of the VM's previous instance. Until then the VM keeps the drain time and is listed as unprotected.

**What remains.** librados ties no client to a process. A guest that holds no lock, has lost its watch at the moment of its inspection, and shares its image with another local client is still missed.

**Cost.** One more request for each inspected image.

**Test.** `test_guest_has_no_barrier_while_a_local_lock_owner_has_no_watch` in `tests/system/test_rbd_fencing.py`.

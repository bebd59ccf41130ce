# known-A13: the hook's list can lack a new VM

- **Found by:** A model's reading.
- **How it showed:** With `qfenced` down, the hook admitted a copy of a VM that had been added since.
- **Cause:** The hook trusted its file however old it was.
- **Fix:** For a domain that writes a datastore, the hook waits until `qfenced` has made a linearizable read and stored the list, and refuses after 15 s. It also resolves the domain's symbolic links and the listed block devices. Storage that no known datastore covers cannot be told from a local disk, and refusing every domain would stop a host's unrelated guests, so there the kill remains.
- **Cost:** An unmanaged domain on a datastore does not start while its host cannot reach the cluster.
- **Test:** tests/system/test_disk_aliases.py.

**Still open,** and expected to fail: `test_hook_refuses_a_copy_of_a_vm_that_was_added_while_its_daemon_was_down`, `test_hook_refuses_a_copy_although_a_file_is_damaged`.

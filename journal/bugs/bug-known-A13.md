# known-A13: the hook's list can lack a new VM

- **Found by:** A model's reading.
- **How it showed:** With `qfenced` down, the hook admitted a copy of a VM that had been added since.
- **Cause:** The hook trusted its file however old it was.
- **Fix:** For a domain that writes a datastore, the hook waits until `qfenced` has made a linearizable read and stored the list, and refuses after 15 s. It also resolves the domain's symbolic links and the listed block devices. Storage that no known datastore covers cannot be told from a local disk, and refusing every domain would stop a host's unrelated guests, so there the kill remains.
- **Regression, and second fix:** That refused the autostart of every domain on an NFS datastore after a power loss, which 0.5.0 permitted. A file now needs the confirmation only if its [owner record](bug-tools2-1.md) names a VM that may still exist, which also covers files outside datastores. The list has the epoch floor, so it tells a removed VM from a later one. Without a record, QEMU's image lock remains.
- **Damaged files:** The daemon replaces a damaged list on request, and the hook refuses until then. With an invalid `qfenced.toml`, the hook reads the default `state_directory`, whose list names the watchdog's directory.
- **Cost:** An unmanaged domain on a datastore's block device or RBD image does not start while its host cannot reach the cluster. Nothing else would stop that second writer.
- **Test:** tests/system/test_disk_aliases.py.

**Still open,** and expected to fail: `test_hook_refuses_a_copy_of_a_vm_that_was_added_while_its_daemon_was_down`, for an undeclared SAN.

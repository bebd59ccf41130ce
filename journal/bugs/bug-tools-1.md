# tools-1, tools-2: a VM with a local disk booted another machine's old copy

- **Found by:** a model tester.
- **How it showed:** The VM started elsewhere after its host returned without the file system, had a hung libvirtd or a `qemu`
  hook, or was removed, and after a restore.
- **Cause:** The restriction was derived from the last host's current offers, and hosts with a hook probed no directory.
- **Fix:** At feature version 2, a running VM stores the host and directory of its local disk, and the backup keeps them. A failed
  listing keeps a host's local directories, and a host that never listed any does not start such a VM. A host with a hook reports
  local directories too.
- **Cost and limits:** To move such a disk to another machine, remove the VM and add it again. [restore-1](bug-restore-1.md) covers a directory that has not been listed.
- **Test:** `LocalDiskTest`. Only the tester's script covers the hook.

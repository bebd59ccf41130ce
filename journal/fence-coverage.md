# Which images an early start needs fenced

## Problem

A VM starts after the short lease only if a confirmed storage fence covers all that it writes. The first version accepted only plain disks, so every guest with UEFI, a TPM, a backing chain or an NBD `<host>` waited 45 s.
`spec/image_coverage.pml` has the rules, and `late-image-writes` runs them on the testbed with self-fencing disabled.

| Image | Rule | Evidence |
|---|---|---|
| UEFI variables on NFSv4, beside a disk | The inspection requires QEMU's lock | A live and a killed QEMU each had a dirty page at the fence. Neither page reached the server. |
| The same beside disks on other storage | That datastore is inspected and fenced too, and the successor's supervisor awaits the lock | `late-nvram-on-nfs`: with disks on Ceph, neither page reached the server, and the starts followed the host's silence after 13.4 s. |
| UEFI variables on Ceph, beside a disk | The inspection lists their client | The same two writes were rejected. |
| A backing image or a job's target on NFSv4 | A writer needs a lock that excludes the successor's | The old host's `blockcommit`, and in a later run `qemu-io`, failed with `Failed to get "write" lock`. |
| The same on the SCSI unit of a disk; an RBD snapshot | The reservation covers the unit; Ceph writes no snapshot | Reasoned |
| NBD with a `<host>` | `storage_enforces_epochs`, and the host offers that address as a shard | Unit tests, the model, and the simulator with a server that ignores epochs; no guest ran |
| TPM state | **Not covered** | The server accepted swtpm's write after the fence. |

Inspections from before feature version 3 list no UEFI variables, so the entry that raises the version discards them.

## Wrong guesses

- [The NFS fence](nfs-fence.md) inferred that UEFI variables behave like a killed `pwrite`, which writes late. That experiment used `O_DIRECT`, whose wait a signal ends. A buffered file is flushed before its locks are dropped, and that wait cannot be interrupted.
  We had designed the replacement of the file at each launch before we tried the plain case.
- The first run on NFS inspected no VM. QEMU shares every permission on a flash image, so it locks byte 101 and not byte 201. That lock excludes nobody; the disk's lock excludes the successor, and a client loses both at once.

## TPM state

swtpm writes a new file by name and renames it, without a lock. These options were reasoned, and none was built:

| Option | Problem |
|---|---|
| The successor replaces the directory | The old host resolves the name again after `ESTALE`. |
| That, with the old directory pinned by two bind mounts | libvirt deletes the parent after some failed starts, and NFS then detaches the mounts. A killed supervisor would also leave them behind. |
| A directory for each epoch | Needs `<source>`, from libvirt 10.10, and moves the state away from where libvirt and backups expect it. |
| One state file, locked by swtpm | Needs that and a newer swtpm than the testbed's 0.7. |
| Keep the old host's NFS owner registered | Ends with the server's restart, and nfs-ganesha ignores it. |
| The supervisor runs swtpm itself, as an `external` backend, on a directory descriptor | The best candidate: a replaced directory then is a fence, and libvirt deletes no state. It replaces the launch, the adoption and the migration of every TPM guest. |

We then tried the first two on the testbed. The server replaced the directory of a running swtpm, which then got `TPM2_Startup`:

| swtpm's directory | At once | Later |
|---|---|---|
| Named by its path | The write failed with `ENOENT` | **A write there was accepted** once the client had listed the parent |
| Mounted over itself | The same | The client had detached that mount |
| Mounted on a local directory | The same | Not tried again; a mount's root is never looked up |

So a replaced directory only looks like a fence while the client caches its old handle. A mount on a local directory should be one, but libvirt 9.0 fixes the path below the shared root.
That needs a tmpfs over each VM's directory, its removal after a killed supervisor, and a copy of the only state at each start. A mistake there loses a guest's disk encryption keys, and the gain is 43 s. It is not built.

A guest with a TPM and no disk on NFS used to get no NFS fence, so its successor would have waited for swtpm's lock until the server's lease ended. Its host is now fenced on each NFS datastore. Only a unit test shows that.

## UEFI variables on another datastore

| Option | Verdict |
|---|---|
| Count that datastore as one of the VM's | Rejected on paper. Its loss would stop a guest whose disks work, the host would need a slot there, and every VM would be indexed again at the change of the feature version. |
| **Only inspect and fence it** | Chosen. Placement, health and slots still follow the disks. |

## What else waits

- UEFI variables in a Ceph pool that holds none of the VM's disks. The launch would await their inspection, on a host that need not reach that pool.
- UEFI variables on a SCSI unit, whose dirty pages could be written after the host has registered again.
- A named backing image on local storage, or on Ceph without a snapshot.

# Accepting only definitions that can be recovered

## Problem

The text `hello` was accepted as a domain, and failed at the next start, which may be a recovery. Of 36 public domain
files, 7 were refused only then, and 23 of the 33 with a writable disk could not be adopted for their cache mode.

## Where the check runs

It cannot run in `apply()`: old logs and backups hold such definitions, and must load. It is one pure function,
which the inventory reader, the API and the supervisor call. The state keeps a derived index of its results and of the UUIDs, so
that status names stored VMs without parsing 3,200 documents. A request that leaves a definition unchanged is not checked,
or a refused VM could not be disabled by `vm set`.

A missing MAC address is derived from the VM's name. A random one would make each `apply` of the same file a change.
Defaults that the start supplies (UUID, memory, cache mode) are not stored, for the same reason.

## Writes that outlive QEMU

SIGKILL ends a thread's wait for a direct write to NFS, and the kernel sends the write later. The exit of a process does wait
for native AIO. So every launch uses `io='native'` for files and devices, whatever the mount options.

Considered for a domain that already runs with the thread pool: a process that survives the kill and makes one buffered read,
which waits for the inode's direct I/O. It needs a second process for each guest. Instead such a domain is adopted only on
a local device or on NFSv4 with the server's locks, where the exit waits to release the image lock. In the kernel's source, SMB's
synchronous direct write waits killably and lives on, like NFS's. CephFS cancels the request, which does not recall bytes in its
socket. Both are therefore treated like NFSv3; neither was run.

## Adopting a cached disk

A live migration can change the cache mode, but needs a second host, TLS and minutes, and leaves the VM managed but unfenceable
until it ends. QMP's `blockdev-reopen` flushes and reopens the file with `O_DIRECT` in place; the test reads the flag from
`/proc`. It cannot change the io mode. libvirt still believes in the old mode, so the supervisor repeats it after each change of
the disks, which also covers `virsh attach-disk`.

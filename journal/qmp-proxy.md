# A QMP proxy in the supervisor

## Problem

0.6.0 [inferred](following-the-domain.md) disk switches from libvirtd's status file, and stopped QEMU with SIGSTOP around each write of it. It learnt that something
happened, but not what, and could not intercept a pivot. So a failure in a snapshot, or while a job was ready, left the top image "uncertain" and the VM waiting for an operator,
and a copy onto another VM's network disk could only be ended by killing the guest, after its first requests. A review had tried a proxy on an idle guest, inserted by a restart of libvirtd.

## Insertion at a launch

| option | result |
|---|---|
| An `<emulator>` wrapper | Rejected on paper: AppArmor permits only known emulators, libvirtd probes each new one for seconds, and the path would enter the migrated XML. The tests use one for their tap. |
| libvirt's `start` hook | Rejected on paper: hooks are read only from /etc, so neither the lab nor a build without the package would have a proxy, and each launch would start one more program. |
| `chardev-change` or `add_client` after the launch | Rejected on paper: the monitor's character device supports no hot swap, and accepts a client only while it has none. |
| Copying both ends with `pidfd_getfd` | Rejected on paper: nothing but `ptrace` makes QEMU or libvirtd close the original. |
| Racing libvirtd's `connect()` with inotify | Rejected on paper: loses under load. |
| **One file lease on the first status write** | Chosen. That write lies between the `bind()` and the `connect()`. It worked at once on libvirt 9.0 and 11.3, for a launch and for a migration's target. |

The lease still relies on an order inside libvirt, but only for liveness: the supervisor sees whether libvirtd has connected to it, and otherwise takes the adoption's path.

An adoption and a release need a restart of libvirtd, because it reconnects at no other time, and kills a QEMU whose monitor closes. A relay that outlives the release
would stay in the watchdog's cgroup, and kill the guest with it. Refusing snapshots of adopted guests would break their backups, and keeping the old follower for them would delete nothing.
A host-wide lock and a minimum uptime of 2.5 s keep 40 adoptions below systemd's limit of five starts in 10 s.

## What is committed

The design had `SwitchImage`, `AttachDisk` and `DetachDisk` commands, built from QMP. But QMP has no secret's UUID, target name or serial number, and a second channel could overtake the device reports.
So the only commit is still the numbered device report. It is libvirt's XML with the chains that QEMU reports, which treats snapshots, pivots, intermediate commits and pulls alike.

The first plan released libvirtd's reply at once, and kept only the guest paused. That loses no write, but `blockcommit --pivot --delete` would then delete the committed overlay
before the commit, and the VM could not start. So replies and events wait for the commit too, and so does `blockdev-del`.

Every write and switch makes its own claim, without a cache. A snapshot therefore takes three round trips before its pause, and one in it. The claim before a pivot is empty;
without it, a restart of `qfenced` during a long copy would pause the guest at the pivot.

`blockdev-add` of a raw image claims nothing: opening it writes nothing, and only the later `device_add` shows that it is shareable.

## Pauses

If libvirtd saw the proxy's `STOP`, `virsh suspend` would send no `stop`, and the proxy's `cont` would undo it. So both events are hidden, and the `STOP` is delivered late when another cause joins the pause.
The replay of transcripts found one bug here: a restarted libvirtd whose `query-status` followed the proxy's `stop`, but preceded its event, believed for ever that the guest was paused.

A paused guest's virtual clock stands still, unlike that of a QEMU under SIGSTOP. So a wait for the cluster no longer expires a guest's watchdog device.

The freezer, the stall detector and the others now use the proxy's connection. A freeze therefore drains a guest whose libvirtd hangs, or waits in a snapshot; before, the first blocked the host's storage traffic, and the second killed a guest on NFS.
There is only one connection to QEMU, so the drain does cross the proxy's thread. A second monitor would be absent from adopted guests. If that thread hangs, the watchdog blocks the guest, as for any hung supervisor.

## The launch

The relay alone made a launch 11% slower, because 400 serial `qom-get` commands cross it. QEMU reads its monitor one byte at a time, so those commands were also most of its own start.

| option | result |
|---|---|
| Remove a capability, so that libvirt reads CPUID words | [Rejected earlier](idle-supervisors.md): it is another check. |
| Shorter commands, or pipelining | Not built: at most a fifth of the bytes, and libvirtd's share stays. |
| Answer all of them from a cache | Not built: a stale "true" could pass a guest that lacks a required feature. |
| **Omit the false properties from `qom-list`** | Chosen. libvirt ignores false ones, so it asks only for the rest, and QEMU answers those. A stale entry can only refuse a start. |

The key is QEMU's program, its CPU options, and this QEMU's own `feature-words` and `unavailable-features`. One realistic guest of bench/ceph_rack on a file, software emulation, `qemu64`,
15 launches of each in alternation, at a load average of 57 on 32 cores. The live `<cpu>` was the same in all 45.

| | enable to `running`, median (range), ms | CPU ms: libvirtd | QEMU without vCPUs | supervisor | sum |
|---|---|---|---|---|---|
| No proxy | 820 (652 to 1,269) | 72 | 433 | 35 | 540 |
| Proxy, first launch of that CPU on the host | 914 (784 to 1,733) | 76 | 451 | 72 | 599 |
| Proxy, later launches | **511 (397 to 654)** | 41 | 167 | 46 | **253** |

A modern CPU model has about three times as many true properties as `qemu64`, so it will gain less. KVM was not available.

## The idle cost

One run of 40 s, 40 halted guests on files, on a follower among three hosts, at a load average of 186 on 32 cores, in percent of a core:
supervisors 0.97, the daemon 0.53, its probes of libvirtd 1.27, the watchdog 0.09, and libvirtd 0.33. **All of qfence is 2.9, so the target of 2 is missed.**
There was no run of the old follower at that load; [earlier](idle-supervisors.md), at a load of 60 to 130, its supervisors took 1.3 to 1.8 and libvirtd 1.1 to 1.6.
The probes, which start `qfence-libvirt` about twice in 10 s, are now the largest part, and were not changed.

## What was run, and what was not

The system tests passed on libvirt 9.0 and 11.3. The host failures at each step ran on local files and on Ceph, not on NFS.
One testbed run had NFS, AppArmor and systemd, and a daemon that granted every claim: a release and an adoption with their restarts, a hot-plug, a memory snapshot, which passes a descriptor, a pivot,
and a failover after a snapshot. Its checker reported a lost write, because the block commit wrote records 84 to 91 again, within one request; the scenario now commits another disk, and was not run again. SELinux was not tried.

## Wrong guesses

- `blockdev-del` first continued after 10 s without a commit, so that no unplug would hang. But `blockcommit --delete` on a cut-off host could then remove an image that the stored chain named. It now waits.
- Withholding a snapshot's reply was wrong. If QEMU was killed meanwhile, libvirtd deleted the overlay that the cluster then stored, and the VM never started again. A tester found it; only pivots' replies wait now.
- We trusted QEMU's pull job. Version 7.2 rewrites the header before it flushes the pulled clusters' tables, so a crash after the job lost the disk's data, also in 0.6.0. The proxy now flushes before it finalizes the job.
- We took `share-rw` for a string. libvirt 9 sends a boolean, so the second hot-plug of a shareable disk was refused. A tester found it.
- Every snapshot counted as a hazard for a freeze, which ended the short lease on NFS for each one. Only the saving of memory does now.
- The benchmark of idle guests exhausted the machine's `fs.aio-max-nr`, at 64 guests with `io='native'`, and other tests' launches failed meanwhile.

## Snapshot and checkpoint metadata

libvirt discards both with a transient domain, and refuses to migrate a domain that has a snapshot. The supervisor reads them through the API, and the VM's record stores them compressed.

| option | result |
|---|---|
| Hand them over only in a migration | Rejected on paper: a restart or relocation would still break incremental backups. |
| Store them in the XML's `<metadata>` | Rejected on paper: each snapshot embeds a whole domain, and every export and pending definition would change. |
| Share libvirt's directories between hosts | Rejected on paper: libvirtd reads them only at its start, and deletes them with the domain. |
| **A field that outlasts the instance** | Chosen. libvirt has no event for them, so they are read 0.2 s after each snapshot job or `transaction`, before a migration or shutdown, and every 30 s while there are any. |

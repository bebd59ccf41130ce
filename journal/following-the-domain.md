# Following the running domain

## Problem

A review took a disk-only snapshot of a managed guest, as backup tools do, and failed its host. The VM restarted
on the base image and lost 224 s of acknowledged writes. `virsh migrate` left two running copies, and a panicked guest
stayed `running`. All three have one cause: the supervisor knew only the XML that it had started, and asked libvirtd
one question every 2 s, over a new connection.

## How the supervisor learns of a change

| option | result |
|---|---|
| Poll `virDomainGetXMLDesc` | A second's latency needs two connections a second for each guest. Not built. |
| libvirt's events | The plan. The API has no event for a disk-only snapshot, the case that loses data. It would also need a thread, reconnection, and a poll after each gap. Not built. |
| inotify on libvirtd's status file | One instance for each supervisor, and a user has 128 by default. Not built. |
| `F_NOTIFY` on its directory, and parsing the file | Chosen. No limit, no connection and no timer while idle. A hung libvirtd cannot block the read. |

The status file is not an API. It is what libvirtd restores its domains from across its own upgrades, and the
driver already depends on the pid file beside it. tests/system/test_running_domain.py covers each field that is read.

An idle supervisor has 2,128 KiB of private dirty memory (one sample, `-O1`). The target is 2 MiB. The
supervisor maps 59 libraries, nearly all for libvirt; a second program for the calls might meet the target, and was not worth 80 KiB.

## What is stored

Storing the whole live XML would freeze a host's CPU model, ports and security labels into the definition, and overwrite
an operator's pending change. A delta against the first live XML cannot express a snapshot that was committed back. So the
supervisor sends its devices, and a pure function merges the difference from the stored XML into the current and the
pending definition. The acknowledgement is the same text, once the merge changes nothing. No sequence number is stored,
and a restart of the daemon needs no handling. A start that changes nothing costs no log entry.

The state raised a VM's epoch whenever its disks changed, which assumed that they change only between instances. A running
instance now keeps its epoch.

An inventory in version control would undo a snapshot at its next `apply`. The merged XML carries a revision in its
metadata, and a definition with another revision must name the same disks.

## The window before the commit

- The guest pauses after 0.9 s without an acknowledgement.
- Every launch looks for a qcow2 overlay that is not older than its base. Restricting this to unclean stops would need a
  flag, and an overlay made while the VM was stopped is as easily corrupted. Files of other running VMs are skipped
  without a `stat`; otherwise each of 800 starts would open 2,400 images.
- A block copy or active commit can pivot within milliseconds of becoming ready, and its target names no source. So it
  counts as uncertain from its start. Comparing modification times was rejected: both images are written until the pivot.
- `vm expect-disk` stores the same `<mirror>` element in advance. It names the image instead of opening a bracket, so a
  tool that dies before its snapshot blocks no recovery, and no closing command can be forgotten.

## Closing the window

Those measures left an unannounced switch into another directory: the successor has no evidence of it. The evidence must be
durable before QEMU switches, and libvirt has no hook for a snapshot, a block job or a hot-plug.

| option | result |
|---|---|
| Search the whole datastore for overlays | Unbounded, and finds no block copy. Not built. |
| Refuse a start if the image's last write long precedes the failure | Refuses every idle guest. Not built. |
| A qcow2 bitmap that QEMU closes when it leaves the image | Raw images have none. Not built. |
| A lock manager plugin, which libvirtd calls before it opens an image | A private interface, and a change of `qemu.conf`. Not built. |
| A file lease on `NAME.xml.new` | Chosen. It needs no configuration and no privilege. |

libvirtd saves the status when a snapshot job begins, and between a block job's start and its pivot. The lease blocks that write until
the supervisor has sent SIGSTOP. The supervisor then reads the new status, and sends SIGCONT at once unless a disk is about to change.
A snapshot's status does not name the overlay yet, so every writable disk gets a `<mirror>`. [known-D4](bugs/bug-known-D4.md) later
exempted internal and memory snapshots, and jobs that are not ready.

With the log as the only record, `virsh` would hang while `qfenced` is down. After 200 ms, a marker beside each image replaces the commit.
Five tests in test_running_domain.py failed before this change: three switches, one without a marker, and a hot-plug.

Two gaps remain. libvirtd saves a hot-plug's status after `device_add`, so the guest has the disk for that moment, in which it would have to
enumerate it and write. And if libvirtd hangs for 5 s inside its write, QEMU continues, and a later switch is followed as before.
Neither gives two writers; stopping QEMU for as long as libvirtd hangs would cost more than the second gap.

A hung supervisor keeps its lease until the kernel breaks it after 45 s. With one stopped by SIGSTOP, `virsh suspend` of its domain took that long. Meanwhile another guest
of that host kept writing, and a third one started there within 5 s. The libvirt hook took a median of 43 ms for a supervised start, and 55 ms for a refusal
(50 calls each, `-O1`, at a load of 105 on 32 cores). Starting `qfenced` for it costs 24 ms of CPU time.

## Second copies

A libvirt hook would refuse them with certainty, but needs a restart of libvirtd, a list of names on each host, and a process
for each operation of each domain. Instead `qfenced` watches the same directory. libvirtd writes the status file before it
executes QEMU, so the kill precedes the guest's boot unless the daemon is starved or down. That is a race, so the hook was added after all. SIGHUP suffices to load it, and only its
`prepare` step runs a program. Asking the daemon fails exactly when the race is lost, so the hook reads a file in the state directory, which
also covers an autostart early in a boot. The kill remains for a VM that the file lacked. The source also aborts a migration that it did not begin.

## Hung creations

The supervisor could attach QEMU as soon as its pid file appears. But the watchdog counts every exit after `attach` as
a crash, so each refused image lock would wait for the drain time. It attaches early only on the watchdog's `abort`, or when
the connection to libvirtd breaks. Progress is CPU time of any process that names the domain's UUID, which includes
AppArmor's parser, where the review saw most of a slow start go.

## Wrong guesses

The first end-to-end run stored nothing: the leader appends only the kinds of report that it lists, and only if they
change a host. The tests of the refusals passed regardless, and the test of the pause found it.

## A migration whose result is late

On a loaded testbed, libvirtd answered a completed migration over 5 s after the source's QEMU had exited. The supervisor reported a crash, and the paused
target was killed. The wait is now 30 s. A test stops libvirtd for 8 s at that exit; it failed before.

## Dropped and reordered reports

32 of a million simulator seeds started a VM without its newest overlay. There were two causes; we first took the rarer one for the only one.

A launch that timed out could still run, and switch disks, before its kill took effect. The agent dropped every report after the timeout, and now keeps their attributes.

In the other seeds that we read, the guest had switched disks twice, and
the older report, delayed in the network, could follow the newer one into the log just before the stop. The host would have corrected it, but the stop ended that instance.

| Option | Verdict |
|---|---|
| Send the devices with the stop | Leaves the same loss if the host crashes instead. |
| Number the reports on the host | The number would have to outlast a restart of the daemon. |
| **A report names how many the state had applied, and is refused if that has changed** | Chosen. The host then sends its current devices again. |

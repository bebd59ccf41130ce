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

## Second copies

A libvirt hook would refuse them with certainty, but needs a restart of libvirtd, a list of names on each host, and a process
for each operation of each domain. Instead `qfenced` watches the same directory. libvirtd writes the status file before it
executes QEMU, so the kill precedes the guest's boot unless the daemon is starved or down. That is a race, which the hook would
not have; the hook is the next step if it is ever lost. The source also aborts a migration that it did not begin.

## Hung creations

The supervisor could attach QEMU as soon as its pid file appears. But the watchdog counts every exit after `attach` as
a crash, so each refused image lock would wait for the drain time. It attaches early only on the watchdog's `abort`, or when
the connection to libvirtd breaks. Progress is CPU time of any process that names the domain's UUID, which includes
AppArmor's parser, where the review saw most of a slow start go.

## Wrong guesses

The first end-to-end run stored nothing: the leader appends only the kinds of report that it lists, and only if they
change a host. The tests of the refusals passed regardless, and the test of the pause found it.

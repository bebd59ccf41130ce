# Image keys and labels, on the host's side

## The problem

0.6.0 knew a disk only as the text of its source. Each start received the paths of every other active VM, and resolved all of them with 16 threads and a timeout of 5 s; a path that hung
was compared with nothing. History lay in four kinds of sidecar (`.qfence-disks/VM`, `.owners`, `.qfence-switch`, modification times), which only regular files had. Eleven of the README's 26 ways
to lose data were holes in these two mechanisms. docs/internals/images.md describes the replacement.

## Where the resolver runs

| option | result |
|---|---|
| In the supervisor, as before | Rejected. Guests of 0.6.0 keep their old supervisor, so "resolve running guests at once" would have needed a second path. RBD needs librados and the datastore's key in every supervisor. |
| The agent defers the launch until it has resolved | Rejected. A refusal would have to be a stop that the watchdog never saw, which is wrong if an earlier daemon has sent the launch. |
| A pure agent and the storage helpers; the supervisor waits for a verdict | Chosen. It overlaps the supervisor's start, reuses every launch timeout, and serves the QMP proxy, adoptions and upgrades too. |

The outcome of a claim is not stored. The host evaluates the claim on its own replica, which is at least as new as the start's assignment: a refusal, "already so", or "propose and ask again".
So a recovery commits nothing, and a restarted daemon needs no memory. A running guest's request has no such bound on staleness, so its number passes through the log.

## Keys

- **The claim token is no key.** The design was "token and relative path". But the token is `host-N`, after the host that first probed, so two datastores usually have the same.
  The key has the datastore's name, which the probe ties to the token.
- **A marker file with a random id in each directory** would name undeclared storage under any mount. Rejected: `cp -a vm1 vm2` copies it, and the clone would collide with its original.
  For the same reason a label never refuses a start in the cluster that wrote it.
- **Inode numbers** are reused, and a stopped VM's record would refuse an unrelated new file. A file handle has the generation, and NFS gives every client the same. FUSE's handles are node ids,
  so other file systems get the inode and creation time, scoped by the boot id. These are only aliases: a change commits in the background.
- **A shard's store id** in an export's key would make the documented move of an image between shards need a confirmation. The key is the name; `was_written` prevents a blank disk.
- **Multipath.** `dm:mpath-3600a…` on one host and `naa.600a…` on a host without multipath would have refused a failover as "other data". Both are normalized, and only NAA, EUI and UUID identifiers count as stable.
- **Local bases.** A local backing file is either a template that each host has, or the VM's own data. Pinning all of them would end HA for the first kind; pinning none was a known issue.
  A full hash costs seconds in a recovery. The key hashes the size, the first 2 MiB and 256 spread blocks. Two copies that differed only elsewhere passed, so a [cached digest](data-loss-rows.md) has replaced it.

## Labels

The design had a disk generation and `superseded_by`. Generations of two diverged histories cannot be compared, and an operator's correction of one disk would mask the label of another.
The label lists the VM's top images instead, as 0.6.0's record did, and has the revision: one that the backup already reflects refuses nothing. That replaced the digest of the pending definition.
The same label goes on top, backing and former images, so one rule covers a switch, a hot-plug, a disk that moved, and a template.

For RBD, `rbd_metadata_set` was rejected because a clone inherits it. A key in the omap of `rbd_header.ID` dies with the image, and lies in a placement group that QEMU needs anyway.

Without the list of other VMs' paths, the search for a newer overlay would have opened every running VM's image in a shared directory. It now skips the names that have a label, for one `readdir`.

## What went wrong

- The leader drops a host's report unless `is_new_report` knows its type, so no claim committed, and every first launch hung. The unit tests bypass the leader, and the simulated supervisor had not
  waited for the verdict; it now does.
- The launch first evicted a predecessor, and then read the verdict. An alias of a running VM's file was then "locked", and retried for ever; it also announced itself to that VM's supervisor.
  The verdict now comes first, for up to 1 s, since an NFS delegation can block it.
- Below feature version 3 there are no records, and an upgrade can last for days. Dropping the alias check there would have been a regression, so `version_2_image_checks` keeps it for files, by their labels,
  and for devices. During that time only QEMU's lock protects the template of a clone without `<backingStore>`; 0.6.0 also used its owner record.

## The cost of a launch

One file guest, restarted 20 times in each of two labs in turn, with a load average of 120 to 130 on 32 cores. The new build predates the QMP proxy.

| from the launch request, ms | 0.6.0 | keys and labels |
|---|---|---|
| To QEMU's start: least, median, most | 37, 62, 97 | 39, 55, 83 |
| To the running guest: least, median, 90%, most | 451, 684, 954, 998 | 528, 686, 822, 859 |

No difference exceeds the noise. Two earlier runs showed 350 ms more, because the script took the last `disk_opened` row, which that build logged repeatedly.
Not measured: an idle machine, the two RADOS reads of an RBD launch, and the gain from no longer resolving thousands of other VMs' paths.

## Found by a tester

- A former image was labeled only once, so after two switches a restore named the first overlay as the last. Each of a VM's labels now follows every switch.
- A VM that has not run has no keys, so a block copy overwrote its disk behind a link, which 0.6.0 refused. A job's target is now compared with such sources.
- The content key made a template "shared", so a commit into it was refused as a stale local copy.
- A commit between two backing images that ended in a partition left a header that skips a stated image, which refused the start. The stated chain shows the same data, and is now accepted.
  Dropping the skipped image was tried and withdrawn: the header of a `--reuse-external` overlay can skip an image that holds writes.

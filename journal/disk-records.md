# Disks are records

## The problem

0.6.0 listed 26 ways to lose data or get a second writer. A review traced 11 of them to one cause: the state had no record of a disk. Which image was a VM's current one
could be read only from its XML, and whether an edit was stale only from a revision in that XML's `<metadata>`. So the protection ended wherever the metadata did: a disabled VM's edit raised no revision,
a removal forgot it, and an adoption by hand began at 0. Whether a disk was local was presumed from directory offers, which know no block device and no backing file that only a header names.

## The design

`disk.proto` has one `VmDisks` for each libvirt VM, in a table of its own, so that it can outlive the VM. It lists the disks and every image that the VM writes, reads or has left.
`DiskTable` indexes the images by source, storage key, alias key and container key.

| change | who | effect |
|---|---|---|
| A definition is stored, or becomes current | `bind_definitions` | Names the images. A written top image that leaves becomes superseded. |
| A host has resolved images | `ClaimImages` | Adds keys, header-only images, job targets and the local host. Refused for a conflict, a superseded image or a changed key. |
| The guest has switched an image | `ReportGuest.devices` | The XML and the record change in one entry. |
| The instance runs | `mark_written` | Its top images hold data, and every older history of them ends. |
| An operator overrides | `replace_disks`, `ConfirmDisks` | Valid only until a later switch, which the VM's generation orders. |

`check_image_claim` is the handler's own evaluation, on the host's replica. A recovery whose keys are recorded therefore commits nothing.

## Options

| option | outcome |
|---|---|
| The review's `SwitchImage`, `AttachDisk` and `DetachDisk`, with XML that refers to disks, and a `render_domain_xml` | Written as a protocol, then dropped. QMP does not carry a disk's secrets, serial or target, so the XML must follow in a report anyway, and two channels can reorder. The report is numbered and simulated already, and 0.6.0's supervisors send nothing else. |
| Stripping the sources from the stored XML | Not done. Offers, datastores and fence coverage all derive from the sources, an export must return the operator's text, and the replay of old entries needs the old form. The XML keeps its sources, and `check_invariants` requires them to equal the record. |
| One `Image` table with ids, shared between VMs | Not done. A template would be one record that every clone's claim changes. A record for each VM travels whole in a delta and a backup, and needs no renumbering in a restore. |
| The outcome of a request in the state | Unnecessary once the check is a pure function of the replica. |
| A generation from the wall clock, for the labels | Unnecessary: a label has the cluster's id and revision, and a restore records those of its backup. |
| `--replace-disk` also confirms unchanged images | Rejected. After a restore, correcting one VM in a whole inventory would have confirmed every other refused VM. `disk confirm` takes one VM. |
| Shards as stable keys in the state | Not done: moving an image between shards is documented. `was_written` keeps a shard from creating a blank one. |
| Keeping the `<metadata>` revision | Kept, but only for hot-plugs, media and interfaces, which are not images. |

## What the tests found

The property test draws snapshots, commits, copies, renames, stale inventories, removals, restores and host failures, against a model of which file has the latest write.

- `disk confirm` first cleared the keys. A VM that was then removed left a superseded image without a key, and another name of it started. The keys now stay.
- The hot-plug revision also compared sources, so it refused a correct hand-written XML even with `--replace-disk`.

Reasoning, before any test, found these:

- A confirmation of a pending alias must not survive a later snapshot. Hence generations, instead of a flag.
- A pending definition can name a copy that never completes. The end of that job supersedes the copy.
- An adoption must skip the check without confirming: if it fails, a later launch would use the confirmation.

The tests of the `<obsolete>` elements showed what keys cannot do: one NBD export under two addresses has two. So a pending image remembers which one it replaces, and without keys counts as another name of it.

A tester on real guests then found three more, all in what the model lacked:

- `--replace-disk` also overrode the new image's label, so after a restore an intermediate overlay booted without its later writes. Only `disk confirm` overrides one now.
- A release dropped the top image, so a commit under plain libvirt superseded nothing. The record now waits for the next adoption.
- A commit into a local base was refused as a local copy of a shared image.

In the simulator, 20 of the first 293 seeds failed, because the workload added removed VMs again with their first image. The refusal was right.

## Cost

One process, `-O2`, CPU time, one run each on a loaded machine. Every VM has an overlay on one template.

| | 10,000 VMs | 99,000 VMs |
|---|---|---|
| Adding them, as in 0.6.0: each claim of the template listed all others | 4,400 ms | over 100 s |
| The same with that skipped, at feature version 2; with records | 281 ms; 243 ms | 2,961 ms; 3,074 ms |
| Memory for each VM, without and with unresolved records | 3.4 KB; 4.5 KB | 3.3 KB; 4.3 KB |
| One more clone after a copy of the state, with both indexes as `std::set` | 7.9 ms | |
| The same with a bitmap in `DiskTable` | 1.5 ms | 74 ms |
| The same with ranges in `DiskClaims` too | 0.06 ms | 0.2 ms |
| `check_image_claim` | 8 µs | 8 µs |
| The entry that raises the version to 3, once, on the node's thread | 41 ms | 492 ms |

## What remains

The state's side did not shrink. Entries of 0.6.0 must replay exactly, so pins, revisions, obsolete images and `DiskClaims` stay, and the records add about 1,700 lines.
`DiskClaims` also still serves `vm validate`, the `virsh` guard and the check of names at admission.
Those can go once a release no longer replays a log of 0.6.0.

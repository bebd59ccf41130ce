# The 26 ways in which 0.6.0 could lose data

## The problem

[Disk records](disk-records.md), [labels](image-labels.md) and the [QMP proxy](qmp-proxy.md) removed nine of the rows of 0.6.0's README, and only narrowed several others.
A narrowed row is still a way to lose data. The table has each row, in that README's order. Unit tests are in tests/unit, and the others in tests/system.

| | trigger | state | regression test |
|---|---|---|---|
| 1 | A restore after a change of disks that left no record | Narrowed: labels are written ahead. Suspected: storage without labels, if the backup does not show that | `RefusesTheOldImageAlthoughNoLabelFollowedTheSwitch`, `RestoreDisablesAVmWhoseImageCannotHoldALabel`, `test_pivot_fails_if_the_label_of_the_old_image_cannot_be_replaced` |
| 2 | A restore after a rename, a release, or an overlay on an export | Fixed: labels | test_image_labels.py |
| 3 | An earlier inventory after a correction or removal | Fixed: superseded images | `SupersededImageOutlivesItsVmItsSnapshotAndItsCluster` |
| 4 | A local device, or a local base | Fixed: keys, and a digest of the whole base | `LocalLogicalVolumePinsItsVm`, `RefusesALocalBaseThatDiffersInOneByte` |
| 5 | A backup of 0.5.0 starts failed or unadopted VMs | Fixed: no VM starts by default | `test_restore_of_a_backup_without_states_starts_no_vm_by_itself` |
| 6 | An old CLI restores a new backup | Fixed: the format's version | `test_previous_cli_refuses_a_backup_of_this_release` |
| 7 | An inventory from before an unmanaged block job | Fixed: the adoption's record | `test_inventory_from_before_an_unmanaged_block_copy_and_restart_is_refused` |
| 8 | A shard is missing from the list | Fixed: only a disk that is known to be unused is created | `RestoreCountsEachDiskAsOpened`, `EachDiskOfAVmThatLastRanUnder050CountsAsOpened` |
| 9 | A block copy onto another VM's network disk | Fixed: the proxy's claim | `test_block_copy_does_not_overwrite_the_network_disk_of_another_vm` |
| 10 | A template that only a header names | Narrowed to storage that has hung ever since the clone was added, and to a stopped clone that is rebased | `ProtectsTheTemplateOfACloneThatHasNotRun`, `TemplateThatHasRunDoesNotStartBelowANewClone`, `test_template_of_a_stopped_clone_is_written_by_no_vm_and_no_commit` |
| 11 | A volume under its path | Fixed: keys | `PoolVolumesTest`, `DeviceKeysTest` |
| 12 | A local pool or optional file, in an upgrade or a backup of 0.5.0 | Fixed: no live upgrade from 0.5.0, and its last host is not trusted | `LastHostInABackupOf050PinsNoDiskThatAFailedStartMayHaveLacked` |
| 13 | Another VM's path hangs | Fixed: keys in the state | `RefusesEachAliasWhileTheOtherVmsPathHangs` |
| 14 | `virsh` starts a copy on a host with an old list | Fixed: the hook asks for every shared disk | `test_hook_refuses_a_copy_of_a_vm_that_was_added_while_its_daemon_was_down`, `test_hook_finds_another_state_directory_although_the_configuration_is_invalid` |
| 15 | libvirt deletes a TPM's state | Narrowed: the copy follows each change at once | `NoticesEachChangeAtOnceAlsoAfterARestoration` |
| 16 | Rolled-back state directories | Open: an assumption about operators | |
| 17 | A SCSI target holds a write | Open: an assumption about hardware | |
| 18 | Old hosts run after a restore | Open: an assumption about operators | |
| 19 | Two restores, with the clock set back | Narrowed to images without a label. The rest is an assumption about the clock | `RestoreWithAnEarlierClockStartsNothing` |
| 20 | `host confirm-off` of a running host | Open: an assumption about operators | |
| 21 | Two running VMs of 0.5.0 on one export | Fixed: the upgrade stops the one that names the shard | `UpgradeEndsOneOfTwoWritersOfAnExport` |
| 22 | A Ceph client that a fence misses | Narrowed to the suspected cases | `test_hot_plug_without_the_daemon_leaves_no_client_that_a_fence_misses` |
| 23 | A failure just after a hot-plug, or a change of UEFI variables | Narrowed: hot-plugs are fixed | `test_host_failure_at_any_step_loses_no_write` |
| 24 | An undetected tunnel | Open: an assumption about the network | |
| 25 | A starved supervisor misses a switch | Fixed: the proxy | `guest_test`, `test_definition_follows_switches_that_libvirtd_has_missed` |
| 26 | A BMC delays a keepalive | Open: an assumption about hardware | |

Rows 1, 9 and 25 need this release's supervisor, so a guest of 0.6.0 has them until its host's drain, which the README lists as one row.
**So 12 rows are gone, or 14 with rows 9 and 25.** We had counted 16, and a second reader, a model, showed that rows 1 and 10 are only narrowed.
Rows 8 and 12 lose some triggers only because 0.5.0 is no longer supported: one of its shards would still create a blank image.
A tester then found two starts that no sweep preceded, both fixed: `cluster start-vms`, and a pending disk of a running VM.

## Labels are written ahead (1)

A label followed the switch, and the guest waited for it for 2 s at most.

| option | result |
|---|---|
| Keep the guest paused until the label is written | Rejected: a directory that has become read-only would pause it for ever. |
| List the job's targets from their claim on | Rejected: a restore after a disaster during any backup would need a confirmation. |
| **Mark the top images in the request that precedes the pause** | Chosen. A failure becomes libvirt's error, and the pause no longer includes a label's write. |

The mark ignores revisions, since a backup can fall between it and the commit. `spec/disk_switch.pml` has that counterexample, and the one of two reordered writes.
On a full file system, an emptied label counts as written, so a pivot can still leave it. The price is two more writes of a label for each switch.

## Inspections (10)

| option | result |
|---|---|
| The API's host resolves a definition before it accepts it | Rejected: it may be a witness, the files may follow later, and an upgrade has no acceptance. |
| Each first start compares its images with all unresolved sources, as jobs did | Rejected: quadratic in a bulk addition, and blind to headers. Deleted for jobs too. |
| Store an inspection as an ordinary claim | Rejected: a host on which `/dev/sdb` is another disk would refuse the VM's real start. |
| Refuse while a VM's path hangs | Rejected: one stopped VM on a dead server would end every backup. This is the row that remains. |
| **Sweeps that commit separate keys** | Chosen. |

A launch claims before it sweeps. In the other order, of two VMs that start together, the writer would have gone ahead of the clone.

## Local templates (4)

Samples made a recovery's check take milliseconds, but compared only 3 MiB. The whole digest is now computed once for each copy, when the first clone has run anywhere.
That clone's launch first waited for it, which a large template would have turned into a launch timeout. It now starts pinned.
It is tied to the inode, the size, and the times of creation and modification. The change time is useless, because libvirt changes a base's owner at each start.

## Shards (8)

We considered a list of shards in the state, and shards that remember each other. A backup cannot know a later shard, and no old shard can object to a list that lacks all of them.
So a restore counts every disk as used. The price is that a disk which never was needs an empty file.

## What was tried on the open rows

- **15.** The guard now waits on inotify instead of a timer. No watcher can close the race, since another host may delete the file before it is read.
  A link in place of the directory would survive libvirt's deletion, but swtpm's AppArmor profile names the real path, and its writes would fail until the link is back. That was not built.
- **23.** Only a synchronous write closes the interval. libvirt has no cache mode for a flash image, and OVMF programs it one byte at a time.
- **20.** The storage crosses the partition that [the proof](bugs/bug-core-14.md) relies on, so a heartbeat there could refute the operator. But each storage that can hold one already has a fence or QEMU's locks, which stop the second writer.
  On a plain shared device there is no place for it.
- **19.** Two copies of a backup share nothing but the storage, and a block device has no place for a label. No storage checks the epochs of such a VM.

## A checker that confused two clusters

A restored cluster counts incarnations from 1 again, and the lab's checker joined a host's leases of both clusters. It then reported P2 for a start after the restore.
Two tests had hidden that by rewriting the lease logs. The checker now ends an incarnation at each crash of its host.

The testbed's checker had a similar fault. A block commit writes a guest's earlier records again, with the same instance, whereas a lost write shows as a *new* instance that repeats a number.
The scenario `interrupted-jobs` therefore counts only the first write of each record.

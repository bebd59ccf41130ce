# disks5-6: an imported domain's local CD-ROM image prevents the recovery

**Found by** a model tester, as a variant of [guests4-11](bug-guests4-11.md).

**Cause.** Only a medium that was inserted later became optional.

**Fix.** An import makes each CD-ROM file optional too.

**Cost.** A host that lacks the file starts the guest with an empty drive.

**Remaining.** A medium that is a volume of a host's local pool stays mandatory, because libvirt accepts `startupPolicy` only for a volume that is a file, which the XML does not show.

**Test.** `test_imported_vm_starts_without_its_medium` failed before.

**Still open,** and expected to fail: `LiveDevicesKnownIssueTest.InsertedVolumeIsOptional`.

# restore-5: a restored VM got a disk of another VM

- **Found by:** a model tester.
- **How it showed:** The disk was detached and given to a new VM after the backup.
- **Cause:** Only the VM's own disk record was read.
- **Fix:** An image that it lacks is refused if another record of a replaced cluster lists it.
- **Cost and limits:** Image files only; shareable disks are exempt.
- **Test:** `DiskRecordTest.RestoredVmRefusesADiskThatMovedToAnotherVm`.

# lead-13: an old acknowledgement satisfies a new report of the devices

- **Found by:** A model's reading of the code.
- **How it showed:** Only in a unit test. The disks go from A to B and back to A. The old acknowledgement of A releases the guest although B can still commit, so a successor would open an obsolete overlay.
- **Cause:** Acknowledgements were compared by value.
- **Fix:** Each report has a sequence number, and is acknowledged only once that number is committed. Markers lie beside every image that a stored definition may name, and list the latest disks.
- **Cost:** The field `device_sequence`, at feature version 2, and one more commit for a change that is undone.
- **Test:** `GuestReporterTest.ReturnToTheStoredDisksIsAcknowledgedOnlyAfterEarlierReportsAreBarred` and `TopImageTest.MarkerPermitsOnlyTheDisksThatItLists`.

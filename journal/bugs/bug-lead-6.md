# lead-6, lead-6b: a refused start is retried until a host cannot see the danger

- **Found by:** A model's reading of the code; a model tester reproduced it.
- **How it showed:** A VM whose unmanaged copy ran on one host started on another. A host that could not see a block job's target started the VM on its old image.
- **Cause:** These refusals were ordinary failed starts, and the checks took a missing mirror or a failed lookup for absence.
- **Fix:** A refusal that protects a disk has the prefix `unsafe: `, and leads to `error` at once. A failed lookup fails the start, and only an image from `vm expect-disk` may be missing.
- **Cost:** The final refusal needs feature version 2. The operator must run `vm enable` after the repair.
- **Test:** `test_no_other_host_starts_a_vm_whose_copy_runs` in tests/system/test_disk_switches.py, `GuestReporterTest.UnsafeStartIsNotRepeated`, `TopImageTest.OnlyAnAnnouncedImageMayBeMissing` and `FailedLookupOfAMarkerIsNotItsAbsence`.

# tools-6: The daemon kills an unrelated domain that ran earlier

- **Found by:** A model tester.
- **How it showed:** One had a disk that only a pending definition named. Another had only the name of an imported VM.
- **Cause:** The kill used the hook's list, which has every name and claim.
- **Fix:** An earlier domain is killed only if it writes a running VM's current disks, or has its name and no UUID tells them apart.
- **Cost:** None.
- **Test:** tests/unit/daemon/running_original_test.cc.

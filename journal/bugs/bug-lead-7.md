# lead-7: a volume bypasses the alias check

- **Found by:** A model's reading; a model tester reproduced it.
- **How it showed:** One VM wrote an image as a volume, and another by its path.
- **Cause:** Volumes were absent from the list of active disks, and had no path in the check.
- **Fix:** The list has them, and the checking host resolves them through libvirt. Refusing volumes would have refused ordinary definitions.
- **Cost:** One lookup for each active volume at each start.
- **Test:** `ComparesVolumesJobTargetsAndBackingImages` in tests/unit/libvirt/definition_changes_test.cc.

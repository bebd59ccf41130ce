# guests-17, leads-4: an export that predates a pull, unplug or hot-plug is accepted

- **Found by:** Two model testers.
- **How it showed:** The failover failed on a deleted image, or lacked an interface.
- **Cause:** Only the top sources and mirrors of the stored disks were compared.
- **Fix:** Formats and backing chains are compared too. The definition records the revision of its last hot-plug, and an older XML must have the same disks and interfaces. Requiring that after every change was rejected: a nightly backup would make each edited inventory stale.
- **Cost:** After a hot-plug or a change of medium, or any change that 0.5.0 recorded, devices can be added or removed only in an export. An older inventory may empty a CD-ROM drive (`OlderInventoryMayEmptyADriveButNotInsertAnEjectedMedium`). One that names an ejected medium stays refused, unlike in 0.5.0: the failover would boot that installer, or fail on its deleted file.
- **Test:** `StaleDefinitionTest` in tests/unit/libvirt/definition_changes_test.cc.

# guests-15, leads-7: the unplug of a disk with a startupPolicy is not stored

- **Found by:** Two model testers.
- **How it showed:** The VM kept its claim, and restarted with the detached disk.
- **Cause:** Each absent disk with that attribute counted as dropped at the start. Transient disks were never compared.
- **Fix:** A mandatory or transient disk that is absent was unplugged. For an optional one, the supervisor reports that the domain has had it.
- **Cost:** Needs feature version 2.
- **Test:** `RemovesOptionalDiskOnlyIfTheDomainHadIt` and `RemovesUnpluggedMandatoryAndTransientDisks` in tests/unit/libvirt/definition_changes_test.cc.

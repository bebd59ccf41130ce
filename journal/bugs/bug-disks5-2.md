# disks5-2: a returned definition with snapshots cannot be removed

**Found by** a model tester, as a variant of [guests4-3](bug-guests4-3.md): each start failed with "cannot delete inactive domain with 1 snapshots".

**Cause.** libvirt undefines an inactive domain with snapshots only together with their metadata.

**Fix.** The removal passes that flag. A running domain keeps its metadata.

**Cost.** None: libvirt drops that metadata anyway when a transient domain stops.

**Test.** The second case of `test_vm_starts_although_libvirt_has_saved_its_removed_definition_again` failed before.

# guests-20, leads-2: a backup undoes a pending change of a source

- **Found by:** Two model testers.
- **How it showed:** A VM that was pointed at a restored image restarted on the old one after a snapshot and its commit.
- **Cause:** The switch overwrote the pending disk of the same target, whatever its source.
- **Fix:** Only a disk with the switched source follows. That alone would lose data if the pending source is another path of the same image, so the pending definition records the image as obsolete until the domain returns to it, and a start on an alias of it is refused.
- **Cost:** Needs feature version 2. The refusal of an alias comes only at the start, because only a host can resolve a path.
- **Test:** `PendingDefinitionTest` in tests/unit/libvirt/definition_changes_test.cc.

# disks5-10: after a failed adoption, the newer import's inventory is refused

**Found by** a model tester. The error called the obsolete image the current one. The fix of [disks5-1](bug-disks5-1.md) caused it.

**Cause.** A new definition was compared with a stored one that had never run.

**Fix.** That comparison is skipped while the VM awaits its adoption, which compares the disks with the domain itself. It needs feature version 2.

**Cost.** None.

**Test.** `test_newer_import_replaces_an_inventory_whose_adoption_has_failed` failed before.

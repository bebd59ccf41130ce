# disks5-5: an operator's edit of an interface is refused or dropped

**Found by** a model tester. The fix of [guests4-5](bug-guests4-5.md) caused both.

**Symptoms and causes.** After any hot-plug, an inventory could not change a bridge, because the interfaces' settings were compared after each one. An edit in the XML of an adoption was taken for a change of the running domain, and overwritten.

**Fix.** The definition records the revision of its last change of an interface in place, and only older XML must have the same settings. An adoption refuses other settings than the domain's, as it does other disks.

**Cost.** 0.5.0 accepted such an adoption, and applied the edit at the next start. The edit must now follow the adoption.

**Tests.** `InventoryMayChangeBridgeUnlessInterfaceHasChangedInPlace` and `test_adoption_refuses_an_interface_edit_that_it_would_drop` failed before.

# storage-3: two block service disks of one VM share an image

- **Found by:** A model tester.
- **How it showed:** A write to `vdb` was read from `vda`.
- **Cause:** Each unnamed export gets the VM's name, and the disks of one VM were not compared.
- **Fix:** The definition is refused. Deriving a name from the target was rejected, because a renamed target would then get an empty disk.
- **Cost:** A stored VM of that kind has a `problem`, and does not start again until it is corrected.
- **Test:** `RefusesTwoDisksOnOneExport` in tests/unit/libvirt/definition_changes_test.cc.

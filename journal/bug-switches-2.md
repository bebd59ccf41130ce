# switches-2: a restart that a problem advised booted the old image

- **Found by:** One failure of `test_definition_follows_a_switch_that_libvirtd_has_forgotten`, on a loaded machine. Confirmed writes were lost.
- **Cause:** From its log and the code: the `problem` that advises `vm restart` was committed before the corrected disks, which wait for the alias check.
- **Fix:** The `problem` appears only once those disks are stored. No test forces that order yet.
- **What remains:** A guest that ends after libvirtd has forgotten a switch, and before the correction is stored, can still boot its old image.

# switches-2: a restart that a problem advised booted the old image

- **Found by:** One failure of `test_definition_follows_a_switch_that_libvirtd_has_forgotten`, on a loaded machine. Confirmed writes were lost.
- **Cause:** From its log and the code: the `problem` that advises `vm restart` was committed before the corrected disks, which wait for the alias check.
- **Fix:** The `problem` appears only once those disks are stored.
- **Test:** `test_problem_advises_no_restart_until_a_forgotten_switch_is_stored` forces that order.
- **The suspected remainder is refuted:** A guest that ends before the correction does not boot its old image. libvirtd saves each job before it can switch a disk, and the stored `<mirror>` stays until QEMU has answered: `test_guest_that_ends_before_a_forgotten_switch_is_found_does_not_boot_its_old_image`. The first test had no `<mirror>`, because it sends raw monitor commands, which libvirt does not announce.

# guests4-2, disks5-8: a host failure during a pull-mode backup leaves the VM in `error`

**Found by** a model tester, with `virsh backup-begin`. The error advised booting the scratch file, which holds old data. 0.5.0 has it too.

**Cause.** That file lies beside the disk and names it as its backing file, like the overlay of an unrecorded snapshot.

**Fix.** While libvirt's status lists a scratch file, `IMAGE.qfence-scratch` names it, and a start skips it. A second tester (disks5-8) found that another path of the directory hid it, so the files are now compared (`ScratchFileIsNoOverlayUnderAnyPathOfItsDirectory`). The record's removal first makes the image newer, so a file that remains counts as obsolete.

**Cost.** One small file for each disk of a backup. The operator must delete the scratch file that a failed host leaves.

**Remaining.** A failure between the file's creation and its record still needs an operator.

**Test.** `test_fails_over_during_a_pull_mode_backup` failed before.

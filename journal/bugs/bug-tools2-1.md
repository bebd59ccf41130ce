# tools2-1: a restored VM writes an image that another VM has got

- **Found by:** A model tester.
- **How it showed:** After the backup, a VM was removed, and another got its image, or an overlay on it. The restored VM wrote that image.
- **Cause:** Other VMs' disk records were read only if the VM's own lacked the image, and a VM that no longer runs never updates its own. Two VMs' records have no order.
- **Fix:** Each image file has one owner record, `.qfence-disks/.owners/FILE`, which the next user replaces. Reading every VM's record at each start was rejected: 3,200 VMs in one directory would need 10 million reads.
- **Cost:** One small file for each image, written when its user changes.
- **Tests:** `RestoredVmRefusesADiskThatAnotherVmGotAfterItsLastRun` and `RestoredVmRefusesTheBaseOfAnotherVmsOverlay` in tests/unit/libvirt/disk_record_test.cc.

# operator-3, known-A5: a restored VM booted an obsolete image

- **Found by:** a model tester (a committed overlay) and a model's reading (a block copy).
- **How it showed:** The disks changed after the cluster's backup. The restored VM ran on the earlier image, without an error.
- **Cause:** Only the lost state knew of the change, and a start looked only for a newer overlay in the same directory.
- **Fix:** The supervisor records a running guest's top images in `.qfence-disks/NAME`, beside each current and previous image
  file. A restored cluster does not start a VM that lacks an image which an earlier cluster recorded. The epoch's generation tells
  the clusters apart, so the record never overrules an operator or blocks an ordinary failover. Without a record, a backing file
  that is newer than its overlay refuses the start. That test of times was rejected for clusters that were never restored, because
  a commit below an idle overlay would block a failover.
- **Cost and limits:** One small file for each VM and directory, read once in each instance. The record is written in the
  background, so it can miss a switch in the last moment before a crash. A VM that has no image file, or whose directory root
  cannot write, has no record: known-A5 remains for it.
- **Test:** `DiskRecordTest` and `test_restore_safety.py`.

# disks5-1: an earlier import's inventory rolls a disk back

**Found by** a model tester, with `import libvirt --output`, a block job, a second import and `vm apply`. The fix of [tools4-8](bug-tools4-8.md) caused it for copies and snapshots; after a commit it was older.

**Cause.** Both imports got the same revision, or the second one got none, and then no disks are compared.

**Fix.** Each import records a digest of its top images. XML with another digest than the VM's must name the VM's images. That also holds if the domain was restarted or migrated in between.
That fix had also taken an empty drive's hidden index for a block job, which `test_import_outdates_an_inventory_only_after_an_unmanaged_switch` showed.

**Cost.** Each imported XML has one more element in `<metadata>`.

**Test.** `test_inventory_of_an_earlier_import_is_refused_after_a_block_job` fails for a commit on earlier builds, and the tester's script showed the other variants.

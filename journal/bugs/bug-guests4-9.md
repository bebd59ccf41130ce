# guests4-9: a template's VM overwrites the base of a running clone

**Found by** a model tester. The clone's XML had no `<backingStore>`. The template's VM waited for the image lock, and got it when the clone's host failed. 0.5.0 has it too.

**Cause.** Only the images in a definition are claims.

**Fix.** A guest marks each backing file in its owner record, now also one that no VM has written. The start of a VM that would write such a file reads the qcow2 headers of the other VMs that have a host, and is refused if one leads to it.
Storing the detected chain was rejected: each inventory would then differ from its VM, and an offline rebase would refuse the next start.

**Cost.** That start opens each file of the other VMs, and waits if one hangs. Other starts read one record more.

**Remaining.** A template or clone that is a block device, a template whose directory root cannot write, a clone that has not restarted since 0.5.0, and a commit into the template. `<backingStore>` covers them all.

**Test.** `test_template_starts_only_while_no_clone_has_a_host`, and the tester's script.

**Still open,** and expected to fail: `RefusesToWriteATemplateWithoutAnOwnerRecord`. Without the record, every start would have to open every other VM's disk, and one hung device would block all recoveries.

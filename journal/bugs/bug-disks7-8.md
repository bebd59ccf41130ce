# disks7-8: a VM stays pinned after its local overlay has moved to shared storage

**Found by** a model tester. The overlay lay beside a template that each host has. It was moved while the VM was stopped, and the VM stayed queued
after its host's failure. It is a cost of the fix of [disks7-7](bug-disks7-7.md), which lost writes.

**Cause.** An edit that leaves a backing image in the pinned directory marks that image as written.

**Why it stays.** The same edit follows an offline `qemu-img commit` into the local base and a new shared overlay. That base then holds the VM's
writes, and another host's copy is obsolete. The XML does not distinguish the two, so the VM waits. No fix was built.

**Test.** `KnownIssueEditThatMovesAnOverlayAwayFromItsTemplateEndsThePin` is expected to fail.

# guests4-12: clones fence each other off a template on the block service

**Found by** a model tester. After 30 restarts of one clone, the other could not start: "epoch=13 is stale". The fix of [guests-7](bug-guests-7.md) caused it.

**Cause.** Each start opened every backing export as its owner, so that a commit can write it.

**Fix.** A backing export that another VM also has is opened read-only.

**Cost.** A commit into that export fails. If the definition has since followed a snapshot, it keeps `/readonly=1` until an operator removes it.

**Tests.** `BackingExportIsForeignOnceASecondVmHasIt` and `SharedTemplateIsOpenedWithoutOwnership`.

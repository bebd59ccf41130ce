# guests6-7: a hot-plug made a running clone's template another VM's disk

**Found by** a model tester. The clone's XML had no `<backingStore>`.

**Cause.** Only a start had the check of [guests4-9](bug-guests4-9.md).

**Fix.** A hot-plug has it too, and the guest stays paused with a `problem`. A hot-plug no longer replaces the template's owner record, which the check needs; the tester's script showed that the first fix had missed this. The gaps of that check remain.

**Cost.** The hot-plug of a file that has had an overlay opens the other VMs' files, and its guest waits if one hangs.

**Test.** `HotPluggedTemplateTest.ConflictsOnlyWithAnActiveClone`, which failed before, and `HotPlugKeepsTheRecordOfATemplate`.

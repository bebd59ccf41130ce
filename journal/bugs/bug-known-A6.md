# known-A6: a SCSI target executes a write after the drain time

**Found by** a model, on LIO; [storage-fence.md](../storage-fence.md) has the runs.

**Symptom.** A write that the target accepted before the preemption lands after the successor has started, if it is held for longer than `io_drain_ms`, or if `trust_abort` is set on a LIO target with another vendor's id.

**No fix is possible from an initiator.** PREEMPT AND ABORT is the one command that waits for another initiator's tasks, and such a target answers it untruthfully. No command reads another initiator's task set, and the fenced host may be dead. That page lists the attempts: a read, SYNCHRONIZE CACHE, an ordered command and a reset of the unit. Any finite wait can be exceeded, and an endless one recovers nothing. A rebranded target differs in nothing that an initiator can observe without a held write.

**Z21.** The glossary said that each barrier suffices alone, without the drain time. It now refers to the cases in which a barrier includes it.

**Still open,** and expected to fail: `test_write_that_outlasts_the_drain_time_is_not_applied`.

# core-3: a truncated or zeroed raft.log looked like a torn write

**Found by** a model tester of the core. Two of three voters lost the end of their logs in a power loss, and 20 acknowledged VMs vanished.

**Cause.** Nothing recorded how long the log had been.

**Fix.** `raft.end` holds the durable length in two alternating slots, and is synchronized after each record. A shorter log is corrupt, so its voter catches up first. It is a separate file, which earlier releases ignore, and `raft.db` says whether the current log has one.

One `fdatasync` cannot do this. A length that includes the current record makes an ordinary power loss look like damage on every busy voter. One that excludes it misses the loss of the last acknowledged record.

**Cost.** A second `fdatasync` for each batch. The two [now overlap](../bare-majority.md).

**Test.** `BatchLogTest.TruncatedOrZeroedEndIsRestoredOrIsCorruption`, `TruncationOfBothLogAndEndFileIsCorruption` and `TornEndFileLosesNothingAndIsRepaired` failed before.

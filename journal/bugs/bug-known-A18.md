# A starved lab machine can apply a write after the deadline

**Found by** a model's reading. It was not reproduced with the current timer; [the watchdog's entry](../watchdog.md) has the runs.

**Cause.** The stand-in timer needs the kernel's softirq, and the block service needs a CPU to apply a write that was sent in time.

**Fix.** None. Hosts of a lab share one kernel, so nothing can reset one, and an unprivileged program cannot bound a scheduling delay. The block service knows no deadlines. Its epochs still reject every write that follows the successor's connection.

**Test.** None.

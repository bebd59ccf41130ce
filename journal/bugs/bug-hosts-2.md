# hosts-2: `test_unread_write_of_a_killed_vm_is_not_applied` failed once

**Found by** a model, at a load average of 50. The block service logged no `close` for 60 s after its SIGCONT.

**No late write explains it.** Had the service applied the write, its reply would have drawn a reset, and the `close` would have followed at once.
So the service did not run: it printed no error, and the kernel logged no crash, which leaves a signal from outside or a blocked file system. The cause is unknown.
4,000 repetitions had a `close` each.

Those repetitions stopped the service at random times, and one logged a further write. A stop between the poll and the log row has that effect. Such a write is the owner's,
because the epoch is checked as it is stored. The test stops the service 2 s before the next write.

**Change.** The test now reports the service's exit status if it has died.

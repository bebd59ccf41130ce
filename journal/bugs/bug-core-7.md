# core-7: a stalled disk with the event log cost the lease

**Found by** a model tester of the core. The main loop blocked, and its monitor restarted the daemon. `execv` ended the lease thread, and waited for the blocked ones.

**Cause.** The main thread wrote the event log, and a restart ignored threads that cannot end.

**Fix.** The event log uses the watchdog's background writer, and waits 100 ms for it at most. Neither the monitor nor SIGTERM ends the lease thread while a writing thread is in an uninterruptible call. Each flush costs a switch between threads.

This also covers the SIGTERM half of known-C8. After a SIGKILL the kernel still keeps the ports until the write ends, which stays open.

**Test.** `test_blocked_log_blocks_no_request` failed on 0.5.0. The wait for an uninterruptible thread needs a frozen file system, and has no test.

**Still open,** and expected to fail: `test_host_keeps_its_lease_while_a_killed_daemon_holds_its_ports`.

# core2-7: a blocked standard error stopped the daemon and its monitor

**Found by** a model tester of the core. The host stayed online, and a crashed VM was not restarted.

**Cause.** Each thread wrote its log lines itself, under one mutex.

**Fix.** A background writer takes the lines. A caller waits 100 ms for it at most, and lines are dropped once 10,000 are queued.

**Test.** `test_blocked_log_blocks_no_request[qfenced.log]` failed on 0.5.0.

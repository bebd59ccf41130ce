# sanitizer-1: the event streams' monitor leaked at shutdown

**Found by** LeakSanitizer, which failed `api_test` under `./run sanitize address` for 184 bytes.

**Cause.** `StreamMonitor` owns its `ReadProbe`, whose pending callback owned the monitor.

**Fix.** The callback holds a weak pointer. It costs nothing.

**Test.** `api_test` under that sanitizer.

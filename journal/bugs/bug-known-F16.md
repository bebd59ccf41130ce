# The tests of connection resets had never been seen to fail

**Found by** a model's reading. They were written after their fixes.

**Cause.** Nobody had run them without those fixes.

**Fix.** None was needed for them. The tests of reordered reports and of the tolerated blackout were not checked.

**Test.** With `destroy_tcp_socket` changed to do nothing, all four cases of `ConnectionResetTest` that expect a reset failed.

# known-F10: a lab watchdog died of SIGKILL

**Found by** a model's fault test. It showed twice, at 1,000 hosts under heavy load.

**Cause.** Unknown.

**Fix.** None was attempted yet. It is open.

**Test.** None; it was not reproduced.

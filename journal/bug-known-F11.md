# known-F11: a healthy host applied nothing for 13 s

**Found by** a model's fault test. There was an election every 3 s. An early run at 1,000 hosts also had 47 s of overhead. Each showed once, on old code.

**Cause.** Unknown.

**Fix.** None was attempted yet. It is open.

**Test.** None; it was not reproduced.

# known-F11: a healthy host applied nothing for 13 s

**Found by** a model's fault test. There was an election every 3 s. An early run at 1,000 hosts also had 47 s of overhead. Each showed once, on old code.

**Cause.** Unknown.

**Fix.** None was attempted yet. It is open.

**Test.** None, because it was not reproduced. Six simulated clusters of 80 hosts, three with aggregated rounds, each had 20 elections 3 s apart under ten requests a second.
No host applied nothing for longer than 2.3 s. The simulator has no TLS handshakes and no CPU contention.

# Z18: a disarmed host was said never to be fenced

**Found by** a model's reading. It is revoked at once when it reports that its VMs are gone.

**Cause.** The page left out that case, which is safe.

**Fix.** The page says that such a host is not fenced for its silence.

**Test.** `test_host_that_reboots_while_disarmed_rejoins` covers the rule; only texts changed.

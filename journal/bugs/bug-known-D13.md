# known-D13: a very large recovery under packet loss waits for TCP

**Found by** a model's reading. See [measurements-0.4.0.md](../measurements-0.4.0.md).

**Cause.** Suspected: the plan for far more than 800 VMs exceeds the datagram fallback.

**Fix.** None was attempted yet. It is open.

**Test.** The late recovery was not reproduced. `PeerTransportTest.SendsALargeMessageToAResponsivePeerWithoutAStream` is expected to fail, and shows the fallback's limit.

# A VXLAN over WireGuard sent a write after the lease deadline

**Found by** a model tester. With an expired session key, the watchdog reported a seal, and the server received a queued write 2.8 s after the deadline.

**Cause.** The route check looked only at the first egress interface, and its lookup had only the two addresses.

**Fix.** An interface counts as a tunnel if it can pass a packet on to one: as a master, as an upper interface, or by encapsulation to a remote address that is routed there. The lookup also has the socket's mark, bound device, user and ports. Counting every VXLAN on a host with a tunnel was rejected, because a management VPN would then cause resets. Such a host is reset whenever a guest cannot drain. Of the encapsulations, only VXLAN was run. [The manual](../../docs/watchdog.md#the-storage-filter) lists what remains undetected.

**Test.** `TunnelRoutesTest.BridgedVxlanIsTunnelOnlyIfRemoteIsRoutedIntoOne` and `RouteDependsOnPortMarkAndBoundDevice`.

# A guest counted as frozen while a tunnel held its writes

**Found by** a model's reading. WireGuard keeps packets during a handshake, without their socket, and later sends them as UDP, which the storage filter passes. In a test guest, the watchdog reported a seal although an NFS connection was routed into a tun device.

**Cause.** The seal emptied only the queues of the kernel's ordinary transmit path.

**Fix.** The seal fails, and the host is reset, if a storage connection is routed into an interface without a link-layer address or into a tap device with a routable address. Killing the guest would leave its packets queued, and dropping the tunnel's UDP could cut the cluster's own links. Such a host loses its freeze whenever a guest cannot drain. Routes that depend on a packet's mark or port, and a tunnel below another virtual interface, were not detected until [a later fix](bug-commands-2.md). WireGuard itself was not run.

**Test.** `test_guest_with_storage_in_tunnel_never_counts_as_frozen`, which failed before, and `OnlyStorageConnectionInTunnelFailsRouteCheck`.

# guests4-5: a change of an interface in place is not stored

**Found by** a model tester. After `virsh domif-setlink ... up`, a failover started the guest with its link down.

**Cause.** Interfaces were compared only by the presence of their MAC addresses.

**Fix.** From feature version 2, the network or bridge, link state, VLAN tags and filter are compared and copied one by one, so a pending definition keeps its other changes. An inventory that predates the change is refused, as after a hot-plug.

**Remains.** An interface without a MAC address in the stored XML is not followed; the manual says so.

**Cost.** One commit per change. **Tests.** `LiveDevicesTest.FollowsInterfaceThatChangesInPlace` and `LinkChangeKeepsBridgeOfPendingDefinition`, which failed before the fix.

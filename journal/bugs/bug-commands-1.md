# A CLI that used a management VPN got a blocked host reset

**Found by** a model tester. `qfence status` ran through a tun device during a stall with an undrained guest. The filter never sealed, and the host was reset. It was a regression from [the tunnel check](bug-known-A9.md).

**Cause.** Any connection to a port of Ceph's range counted as storage, and the API's port 7401 is in that range.

**Fix.** That range counts only in the cgroups of the guests and of the kernel, and in one that has a connection to a Ceph monitor. An NFS, SMB or other storage client that serves no guest, such as a backup, still counts: a kernel client's socket does not tell whose writes it carries. So does any connection of a container in `machine.slice`.

**Test.** `TunnelRoutesTest.PortOfCephRangeCountsOnlyForCephClient`.

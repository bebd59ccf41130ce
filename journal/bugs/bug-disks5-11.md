# disks5-11: an adoption with the output of plain `virsh dumpxml` is refused

**Found by** a model tester, for an interface on a libvirt network. The fix of [disks5-5](bug-disks5-5.md) caused it.

**Cause.** That output shows the network's bridge, and the check compared it with the status, which shows the network.

**Fix.** An interface counts as edited only if it differs from both.

**Cost.** None.

**Test.** `AcceptsTheNetworkOrItsBridgeButNoOtherNetwork` in tests/unit/libvirt/domain_start_test.cc, and the tester's script. The lab's libvirtd has no network driver.

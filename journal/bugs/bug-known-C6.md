# A stall reset a host that has an ingress qdisc

**Found by** a model's reading. A test guest with such a qdisc was reset instead of blocked.

**Cause.** That qdisc excludes the filter's second program, which drops packets that had waited for an answer to ARP. The seal then failed.

**Fix.** The seal deletes that interface's unresolved neighbours, which drops those packets, and empties its qdiscs again. The first program admits no new ones. Two other cases of this id stay open: a guest with a block job on a file server is killed, and one whose NFS lock expires is restarted.

**Test.** `test_interface_with_ingress_qdisc_is_sealed_without_reset`, which failed before, and `PurgeDropsPacketsThatAwaitNeighbour`.

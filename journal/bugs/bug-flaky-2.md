# flaky-2: the lab's proxy prolonged the stall of held packets

**Found by** `./run test` on two contended cores, twice. In `test_stall_restarts_no_vm[held_packets]`, the last VM resumed after 2.2 and 3.8 s, and the limit is 2 s.

**Cause.** One thread of `qfence-labnet` forwarded all held datagrams and the answers to them, about 45,000 in all, before any fresh renewal. With its share of a loaded machine, that took seconds.

**Fix.** This test gives each host its own proxy. Its fault and its limit are unchanged. On two cores beside ten busy loops, the last VM resumed after 3.5, 3.8 and 6.0 s with one proxy, and after 0.5, 1.0 and 1.4 s with eight.

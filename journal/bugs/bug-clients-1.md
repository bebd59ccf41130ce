# clients-1: a bulk change deposed one leader after another

**Found by** a model tester. One `vm apply` of 6,000 VMs with 8 KiB of XML each caused 160 elections, and was never stored.

**Cause.** The leader applies an entry on its main loop before it sends it, which took longer than the election timeout. The request was
then proposed to each new leader.

**Fix.** Before a bulk change, the leader marks its messages with `expects_stall`, and commits an empty entry so that a majority has seen
the mark. Each voter adds 10 s to its election timeout until a message without the mark arrives. A voter that is elected meanwhile keeps the
mark while it applies the inherited entries.

**Rejected.** A faster apply only moves the limit, which depends on the machine's load. An apply on another thread would have to hold back
revocations and fences, and the followers would still stall.

**Cost.** One more commit for a change of over 1,000 VMs or 1 MiB of XML.

**Second fix.** That mark also delayed the replacement of a dead leader by 10 s. The leader's lease thread now sends a heartbeat every 150 ms while the mark
is set, and a follower counts its usual timeout from the last one. Only a successor that fails between its election and its first message still costs 10 s.

**Test.** `BulkChangeTest`.

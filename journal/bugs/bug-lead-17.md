# lead-17, clients-9: an election erased the time since the last entry

**Found by** a model's reading (lead-17) and a model tester (clients-9). Four elections stretched a recovery from a lost datastore from
51 s to 132 s. One election cut a VM's reported downtime from 130 s to 52 s, and resolved its alert.

**Cause.** A new leader continued the cluster time from the last entry of its log, however old that was.

**Fix.** It continues from its own estimate of the previous leader's clock, which every heartbeat updates. A vote carries the voter's
estimate, for a candidate that has just restarted. Two rules keep every safety wait at its length:

- The estimate counts only if it belongs to the term of the log's last entry. Another leader may have lacked that entry, and its clock
  says nothing about the waits that began there.
- A follower's estimate advances 0.2% slower than its own clock. It used to keep the highest offset of the whole term, so a faster clock
  ran ahead of the leader's without bound.

If every daemon is down at once, no estimate survives. So while a VM is down after a host's failure, an idle leader appends an empty entry every 10 s.

**Cost.** Those entries. Time without a leader now counts, as it already did for a leader that outlasted a stall.

**Test.** `ClusterClockTest`.

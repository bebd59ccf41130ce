# Voters that forget

**Problem.** A voter with a restored or empty disk has forgotten entries and votes. Catching up restores the entries. But a
candidate may still hold the forgotten vote, win with it later, and overwrite what the voter acknowledges meanwhile.

## Boot tables or a barrier entry

The starting design had a majority store each new boot id and attach the table to its votes and acknowledgements, so that
votes of a superseded boot could be discarded. That is up to 1,000 ids per message, and needs an order on boot ids that a
stale disk cannot supply.

Putting the ids in the log gives that order. Then the ids turned out to be unnecessary there. A candidate that holds a
forgotten vote began its election before the restart, so its log lacks any entry appended after the restart. Once a quorum
without the restarted voter has stored such an entry, Raft's ordinary log comparison defeats the candidate. So recovery is
one empty entry, shared by all voters that restart together. The boot id only ties the barrier to the boot that it follows.

Spin found no violation in 3.7 million states (five voters, two terms, two entries). With three entries the search had not
finished after 100 s. Dropping the barrier, reusing an earlier boot's, or not waiting until it is committed or stored each
loses a committed entry within 19 steps.

## The cold-start quorum also commits

Electing with three quarters and then trusting everyone is wrong: a forgotten vote for a higher term survives the election.
The barriers need three quarters too. Using one pair of quorums for both purposes also recovers half of the voters rebooting
under a live leader, with no election.

Three quarters alone would let three stale disks of five and one lagging voter outvote a reachable, current fifth. So a
cold-start candidate waits about half a second for objections. In the test, one current disk of 21 wins against 20 stale ones.

## Empty disks as tie-breakers: mostly rejected

One voter cannot add a second if the empty newcomer needs a majority that excludes it. With an even number of voters, half of
them intersect every majority, so we considered letting any empty disk break a tie. We found two counterexamples on paper:

- For votes: two voters each vote, lose their disks, and vote for the other's candidate. Two leaders share a term.
- For commits: A, B, C, D add E; C, D and E elect a leader; D is wiped; the old leader A commits with B and D.

What remains: only the voter that this very leader added last breaks a tie, and only for that leader. We once
narrowed it to the second voter, and widened it again: if one of three voters died just before a fourth was added, the
cluster stayed without a quorum until the dead one returned.

That wider rule had a bug, which 30,000 random seeds missed and a model review found: the absent newcomer also counted
toward the cold-start quorum, so an old leader and one stale disk could commit. The random test never combines stale disks
with membership changes. A directed test now covers the case.

## The watchdog's record

Comparing term, vote and last index cannot tell a disk that is one batch ahead, with a truncation, from an old one. A write
sequence number can, so the record carries one.

## The state directory

Flipping one bit at a time in the database found two faults in our first version. The format version was SQLite's
`user_version`, which has no checksum, so damage looked like a newer format and the daemon refused to start. And damage to
byte 18 makes SQLite open the file read-only, so the daemon started and failed every write. The version is now a
checksummed row, and the daemon attempts an empty write at start.

# Peer authentication

## Problem

Four requirements pull against each other. A removed host's key must stop working. A host with an old
member list must still accept a leader that it has never heard of. A replayed renewal must not count,
even after the receiver lost its disk. None of this may depend on a wall clock.

## Keys

These options were compared on paper; only the last was built.

| option | why not, or why |
|---|---|
| One cluster key | Every removal needs a rotation on every host, and a host that misses it is locked out. |
| A CA whose key is in the replicated state | Joining is easy, but a removed host's disk can issue certificates. |
| Self-signed keys pinned in the member list | A stale host cannot verify a new leader, and API clients need a CA anyway. |
| An offline CA, a member list as the revocation list, and pairwise X25519 keys | Chosen. The price: `host add` and `rotate-keys` need `ca.key`. |

A certificate names a random identity, not a host id, because the id is assigned only when the
invitation is redeemed. Adding the voter at `host add` would have fixed the id earlier, but three pending
invitations would then cost a three-host cluster its quorum.

## Replay protection

A timestamp needs a clock, and a stored counter needs a disk on the lease path and fails after a wipe. A
challenge needs neither, and costs one round trip for each pair and boot. With aggregated rounds most pairs
never talk until a collector or the leader fails, which is the worst time for an extra round trip. So each
host greets four idle peers a second.

A first idea was to resend the datagram that a restarted receiver had refused. That is a replay by proxy:
the previous boot may have accepted it. Only datagrams that were never sent wait for a session.

## What the tests found

The restore test showed that incarnations start at 1 again in a restored cluster, and for a host that is
removed and added again. By the code, a watchdog that kept running would then report the abandoned lease
of its old identity, which could fence the new one early. The watchdog now forgets both incarnations when
the member's identity changes.

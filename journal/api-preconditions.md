# Removed tokens, concurrent edits and the API's memory

## Problems

- A host with 300 ms of delay committed a change with a token whose removal was acknowledged, and
  answered a new token with 401. Both came from checking the host's own copy of the state.
- `vm set` read a definition and applied it whole. 6 of 20 concurrent edits lost a field, and 14 of 100
  that raced with `vm remove` recreated the VM.
- A chunk header without an end, or 21 declared bodies of 50 MB, aborted a daemon under a 1 GiB cap.

## Where a condition is checked

| option | verdict |
|---|---|
| A linearizable read before each change | One more round trip for every request, and the token can still be removed between the read and the append. |
| In the state machine | Exact, but every entry grows by a hash, and replicas of 0.4.0 would diverge. |
| **At the leader, against the state as of its last appended entry** | Exact, because that state is the one that the entry applies to. The log does not change. |

The same place serves `If-Match`. A retry with a known idempotency key skips the check: its own first
attempt changed the tag. A leader that still runs 0.4.0 ignores both conditions.

`vm set` repeats its read after a 412. A command that merges single fields would need no loop, but
would be a second way to define a VM, and an API client would still need `If-Match`.

For an unknown token, "401 if the host has recently heard the leader" is wrong for exactly the
300 ms host. So the host does a linearizable read first, for at most 256 such requests at once.

## Memory

The read buffer has a limit, and bodies above 64 KiB share 96 MiB. A connection without an
authenticated request can always be evicted. A limit for each client address was not built: behind a
proxy all clients share one.

## The headroom check

It had a cached margin, a check after the commit and a separate path for large inventories. One rule
remains: a change of one VM skips the check under load, unless it asks for it. "Only on request" would
be simpler still, but a client of 0.4.0 that sends no header gets warnings on an idle cluster.

A wrong guess: repeated events in `events --follow` looked like a fault of the cursor. The client's
own retry resent the stream's first `after`, without telling the cursor.

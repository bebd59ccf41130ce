# The short lease in the replicated state and the host agent

The [short lease](../docs/recovery.md#the-short-lease) lets a host be fenced in two steps. These are the decisions on the state's side.
They were reasoned and unit-tested; the rejected options were not built, so they have no measurements.

## A host that is released in two steps

A fifth host state, "fenced early", would have touched some 40 comparisons with `kRevoked` and `kFenced`, and the API's enumeration.
The host instead stays `revoked` while it has a VM, and becomes `fenced` with its last one. So "fenced means no VM", on which
`Join`, `RemoveHost` and the planner rely, still holds. Three users did assume one step:

- A VM's history looked for the host's fence at the revision of the VM's release.
- Incidents grouped revocations within 22.5 s. A rack with hosts on both leases is revoked at 11 s and 40 s, so it became two incidents. Faults are now compared too.
- An incident had no time from which VMs could start, so its VMs ran again before "fenced".

## What a storage fence covers

The first idea was to reuse the test that skips the drain time. It is too weak in three ways. It accepts NFS, where nothing is confirmed.
It ignores a block job's target and backing images, which have Ceph clients of their own that no inspection lists. And it knows nothing of the block service.

For the block service, `storage_enforces_epochs` looked sufficient, but such a disk may name any NBD server, and the marks prove `enforce` mode only for
the configured shards. So only a disk without a `<host>` counts. That makes adopted guests wait until their XML is edited.

A migration's source is covered like any instance. Its target is not: no fence lists it, and the source would resume with a lower epoch.
If both ends fail, the source's release turns the target into the VM's instance, which the block service then covers.

## Which stores get a slot

| Option | Problem |
|---|---|
| Every store that the host reaches | All slots must be marked, so one broken pool puts every host on the long lease. |
| Only those that its VMs write | A host without VMs has no generation, and each first launch starts one. |
| Those, or else any one working store (chosen) | A first launch on another store waits for one commit. |

## Ineligibility is an empty list of slots

The plan was to withhold the delay. The watchdog then logs the 45 s deadline, which never moves earlier, so the end of every hold would have cost 33.5 s on the long lease.

## `host confirm-off`

It revokes at once and without a mark, so it would have turned 12 s into 45 s. Deferring the revocation would have changed the command for existing scripts.
Instead a marked `Revoke` may follow a plain one: no `Enable` or `Disable` applies after either, so the generation is the same.

## New monitors

Other monitors may lead to another pool, where the leader would mark a slot that the host never writes. Refusing the edit would break a documented
command, so it acts as a `Disable` of each generation that lists the datastore.

## Log traffic

A generation costs two entries, and an obstacle that comes and goes could end one every 2 s. A back-off from the first fault would miss the promise that
a failure 5 s after a tolerated fault is recovered as fast. The agent therefore has a token bucket: 12 generations at once, then one per 30 s.
It reports only the causes that the state cannot derive, after 5 s, and replaces one at most every 30 s.

A hold is complete when the host reports that its watchdog has left the generation, not when the `Disable` commits: a host that is cut off just then would still pause after 5 s.
The leader ends holds with an entry, because a follower's cluster time advances only with the log.

# Incidents: record an outage instead of reconstructing it

## Problem

0.4.0 derived "the latest recovery" from each host's last fence, each VM's last 12 transitions and the wall clock. Reviews found it
wrong in five ways: a host with 7 VMs of which 3 stayed down read "4 of 4 recovered", because a later failure overwrote the cause;
45 s of downtime read "+5.6 s", because it began at the revocation; a changed `lease_ms` moved past fault times; a second outage
merged with the first; and after 10 minutes nothing was left.

## Decision

`Revoke` writes one `HostFailure` into the replicated state, with a row for each enabled VM. A VM keeps the id of its failure until it
runs again or is disabled, whatever its cause becomes. If its destination fails too, the new row points to the old one, and both end
together. Durations are cluster time; one wall time anchors an incident's timestamps.

- **The fault's time** is the last renewal that the leader granted, sent in `Revoke`. Subtracting a lease from the time of `Fenced`
  is right only when nothing delays the fence, so it remains as an upper bound, for a host that the leader still heard.
- **One record for each host**, not for each incident: the state is copied on write, so a `running` report copies 40 rows, not 800.
- **An event log file** on the leader was rejected: it is split at each change of leader, and the leader's rack is the headline case.
- **Grouping** by half a lease from the first revocation. The old rule, a gap of two leases, could chain without end.

## Outages without a fence

A VM that restarts for a drain, a shutdown, lost storage or a lost service link gets a row in a `HostFailure` of that kind, from the one place that every change of a VM passes.
So the times, the verdict and the report needed no second implementation.

- **Each row has its own start,** since a drain can stop its VMs minutes apart. A record takes rows while one of them is unfinished, for at most two minutes, and is sent to the webhook after that.
- **Planned ones are invisible to decisions and alerts.** Counting them like faults would have suspended each drain behind its own queued VMs, and paged for every maintenance.
- **A rolling maintenance is one incident.** One for each host would evict every real incident in a roll of 100 hosts.
- A second log for planned outages was rejected: a host that fails during its drain would then have VMs in two unrelated records.

## Limits

Cluster time does not advance without a leader, so the downtime of a power loss of every host is a lower bound. Downtime ends when the
disk is opened, not at the guest's first write. A guest that hangs on its storage and never moves is in no incident. While a replica may
run 0.4.0 nothing is recorded, and only the counts of VMs that are still down are shown.

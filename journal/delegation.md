# The operator role and expiring tokens

## Problem

A team that only had to restart its own VMs needed an admin token, which can also disarm the cluster or remove every VM.

## Where the scope is checked

| option | result |
|---|---|
| On the host that receives the request | Its state can lack a tag's removal, and a pattern is expanded only later, on the leader. |
| In each command's handler, by the entry's actor | Every present and future handler would have to remember it. |
| **With the request's other preconditions, on the leader** | Chosen. It sees the state at the request's position in the log, and permits only a list of commands, so a new command is refused by default. Routes have their own access level as a first check. |

The API copies the token's tags into a selection, so the preview, the leader and the response all select the same VMs. A pattern or a tag skips other VMs; an explicit name refuses the request.
A move is checked with its whole affinity group.

## Refusals in the audit trail

A failed precondition is never appended, so the API submits a separate command that always fails, and answers after its commit. A first version missed refused dry runs, which took another path to the response.
A read-only token's refusals are not stored, since it could then fill the trail.

## Expiry

Cluster time stops while the cluster is down, and wall time can be set back, so a token expires by whichever reaches its lifetime first. A host checks the time by itself, because an idle cluster appends nothing.
It also reads its own clock: a tester found that a token which had expired during a power loss worked until the next election.

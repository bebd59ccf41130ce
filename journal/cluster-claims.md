# Keeping a replaced cluster off the storage

## Problem

After a restore, the old hosts regained power, formed their old cluster, and started every VM: two writers on all six disks of the
test, on storage without epochs. Neither cluster knows of the other, so only the storage can tell.

## Datastores

The claim is a record with the cluster's id, which each probe reads. A `Revoke` forgets a host's health, so a cluster that boots starts
nothing before it has read the claim. A logical unit has no room for a record; there the reservation keys carry a checksum of the id.

The record also has a token, and the state keeps the first one reported. Otherwise a host whose mount had failed would
create its own claim in the empty mount point, and count as healthy.

## The block service

| Option | Result |
|---|---|
| Daemons claim through an NBD option | The old cluster may run 0.4.0, and its VMs can open a disk before its first probe. The option would precede TLS. |
| An attribute in the export name | A block service of 0.4.0 refuses the name. |
| Refuse a large gap in epochs, for each disk | The old cluster still starts the VMs that the new one has disabled. |
| **A generation in the epoch** | Chosen. No protocol or file changes, and it works against any old cluster. |

A restored cluster's epochs already derived from the time. They now lie above 2^52, in generations of 65.5 s that each leave
2^25 epochs for every VM. A service that has an owner of one generation refuses all earlier ones.

The costs: a block service serves one cluster, and a shard is claimed only by the restored cluster's first start on it. Until then
the old cluster can write there, though never at the same time as the new one.

Where no claim is possible, `restore` requires the operator to confirm that the old state is erased.

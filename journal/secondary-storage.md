# Storage that a VM writes beside its images

**Problem.** `<dataStore>` escaped the conflict check. libvirt 11.3's schema also has a TPM's `<source>`, `<pstore>`, an iSCSI `<hostdev>`, a writable `<loader>`, and the disk types `nvme`, `dir` and `vhostvdpa`.

| Option | Result |
|---|---|
| Check before the log, in the API | Rejected: two concurrent requests could both pass, and a hot-plug is checked in `apply`. |
| Rebuild the claims when the feature version rises | Rejected: each reader of the index would need the version. |
| Always index them as `is_secondary`, and ignore those in verdicts below version 3 (chosen) | One filter. The hosts' checks for aliases protect them at once, also during an upgrade. |

Unknown sources are refused by a list of the known types and parents of `<source>`, so the next feature of libvirt fails closed.

A VM with secondary storage gets no storage barrier, and keeps the drain time. Inspecting and fencing a data file like an image would shorten its recovery, and would let placement see its datastore.

libvirt also opens a data file that only the qcow2 header names. The definition could follow it like a snapshot, but the supervisor and the replicas share the rules for that,
and a supervisor pauses its guest if the replicas do not store a change. Until those rules have a version 3, the supervisor only reports a `problem`.

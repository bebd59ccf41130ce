# The leader evaluates a request, and replicas apply its effect

## The problem

Every replica ran every handler, so validation was part of the protocol. 0.6.0 only fixed bugs, yet it needed a feature version and 67 branches on it:
a replica that refused what another accepted would have diverged without notice. Each replica also repeated the work. One `vm set` resolved and checked all rules again, on all hosts.

## Options

| option | verdict |
|---|---|
| Keep commands, and add a feature version for each corrected handler | What 0.5.0 and 0.6.0 did. The branches can never be deleted, because old logs must replay. |
| A list of typed effects (`PutVm`, `PutRule`), which handlers emit | Each new field or table needs a second encoder beside the snapshot's, and one that is forgotten loses data. Not built. |
| A generic difference of encoded records, by protobuf field | It encodes each VM's XML three times for a change of one tag. Not built. |
| **The difference between two copies of the state, in the snapshot's format** | Chosen. |

The tables are copy-on-write, so the records that a handler touched are those whose pointers differ. A snapshot is the difference from the empty state, and one codec serves both:
what a snapshot can hold, a delta carries. A changed VM refers to its previous XML and history instead of repeating them.

The leader does not keep the state that its handlers produced. It applies its own delta, as a replica will. That costs it a second pass, and buys two properties.
A gap in the codec loses an effect on every host alike, which a test notices, instead of making the hosts diverge. And a record that a later snapshot could not load
is refused before it reaches the log; 0.5.0 once stored such records.

`Fenced`, `PlanAction` and `ReportInstance` stay commands. They are on the recovery's critical path, and a command is a tenth of its delta's size.
A batch of reports that contains one guest report becomes one delta. Splitting it by kind would reorder a host's reports, or make an entry for each.

## Measurements

`qfence-state-bench --replicas 5`, with and without `--commands`: CPU time of one replica for each command, and the entry's size. One run each, on a loaded machine.

| | commands | deltas |
|---|---|---|
| Enable, disable or relocate, with the reports that follow; 3,200 VMs | 2.1 µs, 24 bytes | 3.3 µs, 123 bytes |
| One `vm set`, without rules | 17 µs, 40 bytes | 8 µs, 334 bytes |
| The same with rules, 80 hosts | 938 µs | **8 µs** |
| The same with rules, 1,000 hosts | 60 ms | **20 µs** |

The price is five to eight times the bytes for a small request. The leader's own cost is not reduced.

## What remains

- The branches for feature versions 0 to 2 stay in the handlers, since old logs replay through them. Copying the handlers into `migration/` would have doubled them.
- A replica still validates each record as the snapshot's decoder does, and derives its indexes, among them the resolved rules. Those parts remain protocol.
- A wrong guess: we expected to need a list of the indexes that each command changes. Removing a record from all indexes and inserting it again is fast enough.

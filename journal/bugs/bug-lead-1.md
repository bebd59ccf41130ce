# lead-1: one character reference made the state unloadable

- **Found by:** a model's reading; a model tester then reproduced it.
- **How it showed:** A domain's description held `&#55357;&#56832;`. After `vm expect-disk`, no backup could be read, and after
  the next snapshot no daemon started. If the XML needed a correction, the leader aborted at once.
- **Cause:** pugixml expands any reference, so rewritten XML was not UTF-8. Protobuf writes such a `string` field and refuses to
  parse it.
- **Fix:** `check_definition` refuses such XML, which also gives a stored VM its `problem`. Entries, snapshots and backups are
  parsed without the UTF-8 check, and a restore no longer repeats the checks of a new definition. Repairing the bytes while
  loading was rejected: a replica that replays the log would differ from one that loads the snapshot. Declaring the field as
  `bytes` would have hidden the fault from the leader, and would have covered only that field.
- **Cost and limits:** A host that still runs 0.5.0 cannot load such a state until it is upgraded.
- **Test:** `DamagedStateTest`, on a snapshot and a backup that the programs of 0.5.0 wrote; `PersistencePropertyTest`.

# connectors-6: Two VMs get one block service disk if one names the shard

- **Found by:** A model tester.
- **How it showed:** Both wrote the disk.
- **Cause:** Only hosts know the shards' addresses, so the state saw two identities.
- **Fix:** An NBD export with a TCP server also claims the block service disk of its name.
- **Cost:** An export on another server cannot have the name of a block service disk. Needs feature version 2.
- **Test:** `ExportWithServerConflictsOnlyWithTheBlockService` in tests/unit/state/followed_disks_test.cc.

Of two such VMs that 0.5.0 stored, the one that names the shard has a `problem`, and does not start again. A running one is not stopped: both guests wrote that disk before the upgrade, perhaps on purpose, nothing tells which one owns it, and an upgrade must stop no VM.
`StateKnownIssueTest.UpgradeEndsOneOfTwoWritersOfAnExport` is expected to fail.
Tests: `StoredVmsThatShareAnExportHaveAProblem` and `ContestedExportIsRefusedOnlyOnAShard`.

# tools2-2: a further shard still gave blank disks

**Found by** a model tester. [connectors-1](bug-connectors-1.md) has the cause, the fix and the tests.

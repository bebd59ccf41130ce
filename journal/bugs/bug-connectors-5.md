# connectors-5: the hook and the daemon ignored another path of a VM's disk

**Found by** a model tester. `virsh create` with a link to a VM's iSCSI device gave it a second writer.

**Cause.** Both compared the paths as text.

**Fix.** The hook resolves links. [domains-6](bug-domains-6.md) completed that, also for the daemon, and has the cost.

**Test.** `test_hook_refuses_link_to_disk_of_vm` failed on 0.5.0.

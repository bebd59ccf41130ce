# connectors-2, connectors-3: A refused copy, or the advised `virsh undefine`, deletes a TPM's state

- **Found by:** A model tester.
- **How it showed:** The running guest's state files vanished from the shared file system.
- **Cause:** libvirt deletes them when a domain without `persistent_state` is undefined, or is transient and fails to start. A hook cannot prevent that.
- **Fix:** The advice has `--keep-tpm`. The supervisor reads the state each second, and restores it if it is gone. A change of the last second is lost unless the guest's TPM stores its state again, and a VM without a running guest has no such protection.
- **Cost:** One small read each second for a guest with a TPM.
- **Test:** tests/unit/libvirt/tpm_state_guard_test.cc.

**Still open,** and expected to fail: `test_refused_copy_keeps_the_tpm_state_of_a_stopped_vm`.

# connectors-2, connectors-3: A refused copy, or the advised `virsh undefine`, deletes a TPM's state

- **Found by:** A model tester.
- **How it showed:** The running guest's state files vanished from the shared file system.
- **Cause:** libvirt deletes them when a domain without `persistent_state` is undefined, or is transient and fails to start. A hook cannot prevent that.
- **Fix:** The advice has `--keep-tpm`. The supervisor reads the state each second, and restores it if it is gone. A change of the last second is lost unless the guest's TPM stores its state again. [A later fix](bug-guests4-7.md) protects a VM without a running guest.
- **Cost:** One small read each second for a guest with a TPM.
- **Test:** tests/unit/libvirt/tpm_state_guard_test.cc.

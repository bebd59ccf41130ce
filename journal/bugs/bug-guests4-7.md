# guests4-7: a failed migration deleted the TPM state

**Found by** a model tester.

**Symptom.** The target's libvirtd deleted the shared state, and the source ended before its supervisor had restored it. The VM restarted with a new TPM.

**Cause.** libvirt 9.0 ignores `persistent_state` after a failed incoming migration. The only other copy was in the supervisor's memory.

**Fix.** The supervisor also saves each new state beside the directory that libvirt deletes, and a launch restores a missing state from there, or fails.
That also covers a VM that is not running ([connectors-2](bug-connectors-2.md)). Refusing such migrations was rejected, because they work with a newer swtpm.

**What remains.** A deletion still loses a change of the last second before it, or before the guest's stop. A VM has no copy until it has run under this release,
nor where neither root nor the directory's owner can write.

**Cost.** One file for each TPM, which outlasts its VM, and one synchronous write in each second in which the state changes.

**Tests.** `test_start_restores_the_tpm_state_that_a_refused_copy_deleted` and `StartRestoresOnlyAMissingStateFromItsSavedCopy`.

**Still open,** and expected to fail: `RestoresAChangeThatFollowedTheLastCheck`.

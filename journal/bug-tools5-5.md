# tools5-5: the wait for a return succeeded although the VM did not start

**Found by** a model tester. `host undrain --restore --wait` exited with 0 after a VM's start had failed on its home.

**Cause.** The wait counted only the pending returns, and a failed start ends one.

**Fix.** It also waits until the returning VMs run.

**What remains.** If the start fails on the home and then succeeds elsewhere, the wait succeeds.

**Test.** `test_wait_for_a_return_fails_if_the_vm_cannot_start`, which failed before.

# tools5-5: the wait for a return succeeded although the VM did not start

**Found by** a model tester. `host undrain --restore --wait` exited with 0 after a VM's start had failed on its home.

**Cause.** The wait counted only the pending returns, and a failed start ends one.

**Fix.** It also waits until the returning VMs run. One that then runs elsewhere fails the wait, unless its history has a run on its home after the request.

**Cost.** One more listing of the VMs at the end of the wait.

**Test.** `test_wait_for_a_return_fails_if_the_vm_cannot_start` and `test_wait_for_a_return_fails_unless_the_vm_has_run_on_its_home`, which failed before.

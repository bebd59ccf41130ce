# known-D4, known-D14: not attempted

- **Found by:** A model's reading of the earlier journal and the code.
- **How it showed:** known-D4: after a failure during a snapshot or block job, the VM does not start until an operator names its top image. known-D14: a hung supervisor makes `virsh` commands for its domain wait for 45 s.
- **Cause:** The stored definition cannot tell whether QEMU had switched. The supervisor holds a file lease until the kernel breaks it.
- **Fix:** None was attempted, for lack of time. Both are open, and neither loses data.

**Still open,** and expected to fail: `test_vm_restarts_after_its_guest_ends_in_a_block_copy`, `test_virsh_answers_while_the_supervisor_hangs`.

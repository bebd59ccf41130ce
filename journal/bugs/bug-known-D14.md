# known-D14: `virsh` waits for a hung supervisor

- **Found by:** A model's reading of the earlier journal and the code.
- **How it showed:** With a supervisor stopped by SIGSTOP, a `virsh` command for its domain waited for 45 s.
- **Cause:** The supervisor holds a file lease on the status until the kernel breaks it.
- **Fix:** None, because waiting is the safe behaviour. The blocked write may announce a snapshot or a ready block job, and nobody can read it before it is admitted. Admitting it while no supervisor stops QEMU would let the guest write an image that no successor knows. Killing the supervisor would kill a healthy guest. Its main thread calls neither libvirtd nor shared storage, so no fault of those hangs it.

**Still open,** and expected to fail: `test_virsh_answers_while_the_supervisor_hangs`.

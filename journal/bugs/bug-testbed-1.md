# testbed-1: an emulated host crashed during its boot

**Found by** a model tester of the storage. In 1 of about 30 starts, a QEMU with two vCPUs died of a segmentation fault in `wait_for_boot`. Separately, `--storage ceph --vms 0` did not start.

**Cause.** Suspected, since the crash was not reproduced: the debugger was attached after every failed ssh attempt, and rewrote running kernel code. The Ceph script imported a literal `*`.

**Fix.** The debugger is attached only if the machine has several vCPUs, and one is at the same address in over half of 20 samples. CI has one vCPU, so it never attaches. The script sets `nullglob`. The remedy for a real hang was not provoked again.

**Test.** `tests/testbed/test_machine.py`; its healthy and one-vCPU cases failed before. The Ceph change has no test.

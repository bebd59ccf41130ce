# tools4-6: a fence of the home ended a cold return, and `--wait` succeeded

**Found by** a model tester, who ran `host undrain --restore --wait` right after a restart of that host's watchdog.

**Cause.** A return ended when the VM was assigned to its home, not when it ran there.

**Fix.** From feature version 2, it ends when the VM runs there, or fails to start there. After a fence it is repeated.

**What remains.** VMs that are sent to a host just as it fails are down for a lease, as after any failure.

**Test.** `ColdReturnTest`; its case with a fence failed before.

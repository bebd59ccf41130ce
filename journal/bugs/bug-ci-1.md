# ci-1: the status gate made an unprivileged libvirtd lose a status write

**Found** by a CI run on unchanged code, and seen three times by a model tester: libvirtd logged "Failed to create file
NAME.xml.new: Permission denied", and a blocklisted guest was never restarted.

**Cause.** The gate created that file as root and changed its owner afterwards. libvirtd does not repeat a failed write.

**Fix.** The file is created and given its owner under another name, and then linked. If the gate cannot take a lease at
all, the VM has a `problem`; that was silent. The first lease now precedes the guest's first resume.

**Test.** `StatusGateTest.UnprivilegedLibvirtdCanWriteWhileGateCreatesItsFile` opens the file as another user from inside the
gate's `fchown`. It failed before.

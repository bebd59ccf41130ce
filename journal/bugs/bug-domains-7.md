# domains-7: A hot-plug was checked against a stale list

- **Found by** a model tester of the fixes of definitions. 0.5.0 has it too.
- **Symptom.** While its daemon was down, a guest got another path of the disk of a VM that had just started. Both then ran.
- **Cause.** The supervisor trusted the list of disks at any age.
- **Fix.** It first has the daemon confirm the list with a linearizable read, as the hook does.
- **Cost.** A hot-plug stops its guest about 0.1 s longer.
- **Test.** `tests/unit/libvirt/alias_monitor_test.cc`.

# guests-3, known-A2: libvirt's status misses a switch that QEMU has made

- **Found by:** A model tester (guests-3), and a model's reading (known-A2).
- **How it showed:** libvirtd was killed during a slow snapshot. Its successor reported the base image, qfence removed the `<mirror>`, and a failover lost about 145 writes. known-A2, a status write that hangs or fails, was not reproduced.
- **Cause:** The status file was the only source of the disks.
- **Fix:** After a restart of libvirtd or a write that did not replace the status, `DiskVerifier` asks QEMU for its top images. A possible switch stays recorded until it answers, and the definition follows the answer. For known-A2, `StatusGate` already kept QEMU stopped while a known writer lives; its 5 s apply only if libvirtd had died.
- **Cost:** Such a VM has a `problem`, and cannot migrate until it is restarted.
- **Test:** `test_definition_follows_a_switch_that_libvirtd_has_forgotten` in tests/system/test_disk_switches.py. A lost status write has no test of its own.
- **Remaining:** A hot-plugged disk that libvirtd has forgotten gets a `problem`, but does not enter the definition.

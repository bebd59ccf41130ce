# The lab did not restart a libvirtd that crashed

- **Found by:** A model, in a run of tests/system/test_random_disk_operations.py under load.
- **How it showed:** A libvirtd that had just restarted died during `virsh blockjob --abort`, without an injected fault. Its host's next boot failed in the lab, because its directory was gone.
- **Cause:** The lab restarted libvirtd only after SIGKILL, and otherwise deleted that directory. We infer a crash; the exit status was not recorded.
- **Fix:** The lab also restarts it after SIGSEGV, SIGABRT and SIGBUS, as systemd does.
- **Test:** tests/system/test_libvirtd_crash.py.

# The hook admits a copy of an enabled VM in `error`

- **Found by:** A model's reading.
- **How it showed:** The hook's list lacked the VM, so a later `vm enable` could start it beside a copy.
- **Cause:** The list had only VMs that run or await a start.
- **Fix:** It also has enabled VMs in `error`, except after a failed adoption.
- **Cost:** Such a VM must be disabled before `virsh` can start its domain.
- **Test:** `ListsEnabledVmInError` in tests/unit/daemon/running_original_test.cc.

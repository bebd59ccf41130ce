# leads-6: a hot-plugged disk gets no alias check

- **Found by:** A model tester.
- **How it showed:** Two guests wrote one disk through a symbolic link.
- **Cause:** The check ran only at a start.
- **Fix:** The daemon keeps a current list of active disks, and the supervisor checks each newly written image before it reports it. On a conflict the guest stays paused with a `problem`, and the check repeats every 2 s. A hot-plug is checked again after its commit, before the guest continues, so that the later of two simultaneous ones sees the other.
- **Cost:** A hot-plug stops the guest for two checks, each of 5 s while another VM's storage hangs on that host. Simultaneous ones can pause both guests.
- **Test:** tests/system/test_disk_aliases.py.

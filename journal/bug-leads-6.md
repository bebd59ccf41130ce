# leads-6: a hot-plugged disk gets no alias check

- **Found by:** A model tester.
- **How it showed:** Two guests wrote one disk through a symbolic link.
- **Cause:** The check ran only at a start.
- **Fix:** The daemon keeps a current list of active disks, and the supervisor checks each newly written image before it reports it. On a conflict the guest stays paused with a `problem`, and the check repeats every 2 s. Two hot-plugs of aliases that both precede either commit are still not compared.
- **Cost:** While another VM's storage hangs on that host, each step of a snapshot waits 5 s.
- **Test:** tests/system/test_disk_aliases.py.

# domains-3: Another VM's hung path paused a backup

- **Found by** a model tester of the fixes of definitions. One of those fixes caused it.
- **Symptom.** A snapshot and a commit paused a healthy guest for 4 s and 9 s while another VM's path hung on its host.
- **Cause.** Each report of a new image waited for the alias check's timeout, and a job's target was checked again when it became the source.
- **Fix.** The report of a snapshot or block job waits 300 ms at most. The check continues, and pauses the guest if it finds a conflict. A hot-plug still waits for the result.
- **Cost.** While a path hangs, a guest can write an overlay that is another VM's disk until the check ends.
- **Test.** `tests/unit/libvirt/alias_monitor_test.cc`.

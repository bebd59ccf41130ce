# A late keepalive and the watchdog's death could postpone the reset past the deadline

**Found by** a model's reading. With an unverified stop and a mock BMC that does not reset in time, a test guest outlived its deadline.

**Cause.** The budget has two countdowns: one after the last keepalive, and one after the watchdog's exit. A delay of the last keepalive was added to both.

**Fix.** A thread of the watchdog resets the host through `/proc/sysrq-trigger` once the device's reset is overdue by half of the margin, counted from the start of the last keepalive. An exit before then leaves a whole countdown. This is partial. The gap remains if the whole watchdog is stopped after the late keepalive and killed later, or if the BMC delays the exit's keepalive as well. Budgeting a third countdown would close it, and would cut IPMI's tolerated blackout from 32.25 s to 26.25 s. The storage filter has closed by then in either case.

**Test.** `test_kernel_resets_guest_whose_bmc_is_late`, which failed before.

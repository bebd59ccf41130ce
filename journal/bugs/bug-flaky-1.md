# flaky-1: a loaded machine reset the guests of the watchdog device tests

**Found by** `./run test` on two contended cores. `test_filter_holds_writes_of_undrained_guest` failed for `block_and_resume` and `block_and_revoke`.

**Cause.** The emulated guest's clock and its watchdog device, whose timeout is 1 s, ran in real time, while QEMU got a fraction of a core. A 50 ms sleep in the guest took up to 6.5 s. The device then reset it, as it must.

**Fix.** QEMU runs with `-icount`, so the guest's clock and devices count its instructions, at 250 million a second. No limit or assertion changed. The four tests with a mock BMC remain in real time, because the mock is.

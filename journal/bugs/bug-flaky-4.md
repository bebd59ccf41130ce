# flaky-4: a takeover test's guests were killed instead of frozen

**Found by** a CI run at a load over 200. `test_frozen_host_notices_a_takeover_before_its_thaw` never saw its guest frozen.

**Cause.** With the lab's 8 s lease, a guest has 0.5 s to drain, and the watchdog rightly kills one on a local file that does not. Both guests missed that, and had not exited 0.34 s after SIGKILL. That suggests their `fdatasync` on the disk that all tests share: on a less loaded machine, such a call took up to 0.43 s. The failure was not reproduced.

**Fix.** The test's datastores are on tmpfs, where the kernel supports `O_DIRECT` there. The lease and the assertions are unchanged, so a guest that gets no CPU for 0.5 s still fails the test.

**A second case.** On two contended cores, `test_network_outage_pauses_and_resumes_every_vm[libvirt-8000-16]` lost guests in the same way. It failed again with its block service on tmpfs, so a lack of CPU time suffices. Both tests now have the mark `large_lab`, with which `./run test` runs only one other test beside them.

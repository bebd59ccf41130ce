# core2-6: a daemon in a restart loop kept its host online

**Found by** a model tester of the core. A VM that crashed there stayed `running`.

**Cause.** Each start renewed the lease before the step that failed.

**Fix.** A daemon renews early only if its predecessor completed its start. A host that may have VMs also starts without its event log, which was the trigger. The cost: after a daemon was killed during its start, the next one must read its state within the lease.

**Test.** `test_host_whose_daemon_fails_at_each_start_is_fenced` failed on 0.5.0. A first version, whose daemon failed at its lock, exited too early to renew, and passed there.

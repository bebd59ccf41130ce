# core-6: the daemon could not start while one link had no address

**Found by** a model tester of the core. A restart with a failed second link cost the host its VMs.

**Cause.** Each socket had to bind.

**Fix.** The links' sockets, and the API's if it shares a link's IP address, use `IP_FREEBIND`. One link must be present, so a directory on the wrong machine still gets its error.

**Test.** `test_daemon_starts_while_one_link_has_no_address` failed on 0.5.0.

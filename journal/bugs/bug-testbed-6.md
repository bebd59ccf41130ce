# testbed-6: the fast fence misses a session that LIO is closing

**Found by** reading LIO's source, and reproduced on the testbed. The target held a dead host's write, and a new `cmdsn_depth` began to close its sessions.
The fence was confirmed, and the write landed 0.2 s after the successor's start had been issued.

**Cause.** A login reinstates no session that has `session_close` or `session_logout`, so it does not wait for that session's commands.
We tried a Logout first, and the fence did wait. We infer that a `fileio` unit writes on the connection's receiving thread, which then never reads the Logout.

**Fix.** None: we know of no command that shows such a session. A LOGICAL UNIT RESET might wait for its write, but aborts those of every host. It is open.

**Test.** The testbed's `iscsi-closing-session` is expected to fail.

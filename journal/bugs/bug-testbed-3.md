# testbed-3: a host regains a fenced logical unit only after a drain

**Found by** a model's audit of the random scenario, which drained such a host silently.

**Cause.** The attachment stays closed until the host joins again.

**Fix.** None was attempted. It is open.

**Test.** The testbed's `random` on iSCSI is expected to fail whenever it needs that drain. It has not run since.

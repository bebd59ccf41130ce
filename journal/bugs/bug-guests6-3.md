# guests6-3: an upgrade pinned a VM to the host on which its start had failed

**Found by** a model tester. The VM's host had failed during the upgrade. The VM then booted the pinned host's obsolete copy of its volume, or never started again. The fix of [tools5-10](bug-tools5-10.md) caused it.

**Cause.** The pin named the host of the latest instance, also of one that had never run.

**Fix.** Unless that host reports the directory as local, the pin names the host on which the VM's history shows its last run. If its 12 entries have only failed starts, it names no host. The upgrade also releases each reservation that a pin forbids; without that, the tester's script still failed. A backup during an upgrade does the same.

**Cost.** A VM with a local volume and such a history must be removed and added again.

**Test.** `UpgradePinsAVmToNoHostOnWhichItsStartHasFailed`, which failed before. The tester's script no longer loses writes, but its VM has that history and does not start, so it still fails.
`KnownIssueVmReturnsToItsHostAfterManyFailedStartsInAnUpgrade` is expected to fail.

**Remaining,** by reading: a backup of 0.5.0 has only the latest host, so nothing in it shows such a failure.

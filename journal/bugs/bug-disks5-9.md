# disks5-9: a guest of 0.5.0 keeps an ejected medium after the upgrade

**Found by** a model tester. The fix of [disks5-3](bug-disks5-3.md) caused it.

**Cause.** Every inserted medium became optional, but a supervisor of 0.5.0 does not tell an ejection from a medium that its start dropped.

**Fix.** A medium becomes optional only if the report has `<tracked-media/>`, which only a new supervisor sends.

**Cost.** A guest that 0.5.0 started stores its media as mandatory until it restarts or migrates.

**Test.** The added assertion of `LiveDevicesTest.InsertedMediumIsOptionalAndItsEjectionIsFollowed` failed before.

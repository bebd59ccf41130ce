# disks5-3: during an upgrade, an inserted medium's ejection is not stored

**Found by** a model tester. The guest restarted with the ejected medium. The fix of [guests4-11](bug-guests4-11.md) caused it.

**Cause.** The supervisor reported the medium as optional, and the rules of feature version 1 ignore each ejection of an optional source.

**Fix.** Only the current rules add `startupPolicy`.

**Cost.** A medium that is inserted during the upgrade is mandatory, as in 0.5.0.

**Test.** The added assertion of `LiveDevicesTest.InsertedMediumIsOptionalAndItsEjectionIsFollowed` failed before.

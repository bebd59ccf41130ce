# core2-3: copies that 0.4.0 wrote last counted as intact

**Found by** a model tester of the core. Two copies from an upgrade lost an acknowledged VM.

**Cause.** That release stored no file identity.

**Fix.** An unverified voter at feature version 0 counts as a copy once a peer has committed a higher one, as in [core-2](bug-core-2.md). A voter that lost power just before that entry counts as one too.

**Test.** `DiskCopyTest.CopiesFromBeforeTheFirstFeatureVersionWaitForTheNewestLog` failed before.

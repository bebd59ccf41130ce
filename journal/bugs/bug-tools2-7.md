# tools2-7: the page could not end a drain that was moving VMs

**Found by** a model tester. Each confirmation of Undrain was called outdated. It was a regression from the check of previews.

**Cause.** The moved VMs were the confirmation's basis, even if none was to return.

**Fix.** They count only if the box that brings them back is checked. A repeated confirmation keeps that box, and a move's destination.

**Test.** `test_undrain_ends_a_drain_that_moves_vms_during_the_confirmation`, which fails without the fix.

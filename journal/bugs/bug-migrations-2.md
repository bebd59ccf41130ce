# migrations-2: a guest of 0.5.0 ignored `vm cancel-migration`

**Found by** a model tester. It was a regression from [guests-10](bug-guests-10.md).

**Cause.** The target waited for the source to cancel, which a supervisor of 0.5.0 does not do.

**Fix.** A target ends at once if its job is unfinished and the domain's marker is from 0.5.0.

**Cost.** For such a guest, a cancellation in the transfer's last moment can restart it, as in 0.5.0.

**Test.** `test_guest_of_the_previous_release_obeys_a_cancellation`.

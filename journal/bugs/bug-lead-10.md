# lead-10: a host kept a datastore after it had left that datastore's rack

**Found by** a model's reading, and reproduced by a model tester.

**Symptom.** After `host set --rack`, VMs were placed on a host that neither probed nor fenced their datastore.

**Cause.** Only a change of the datastore erased the attachments of excluded hosts.

**Fix.** A change of the rack does too, and is refused while the host is fenced there. `datastore set --hosts` could likewise leave a running guest without a probe, and now refuses to exclude its host.

**Tests.** `HostThatLeavesTheRackOfADatastoreGetsNoneOfItsVms` and `HostThatRunsAGuestCannotBeExcluded` in `tests/unit/storage`.

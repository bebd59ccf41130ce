# storage-4: a prompt removal of a SCSI datastore left its reservation

**Found by** a model tester, on the testbed.

**Symptom.** `fencing=false` and the removal both succeeded, and the unit stayed reserved.

**Cause.** The removal checked only the definition, and ended the helpers before they had sent RELEASE.

**Fix.** Each host reports a completed probe under `fencing=false`. The removal is refused until every host that reaches the unit has, because one that lags would reserve it again. Meanwhile the datastore lists a problem, whose end `datastore remove` awaits for up to 10 s. A unit that no host reaches can still be removed.

**Cost.** An API client that removes a datastore within about a second of the change gets 409, and repeats the request.

**Test.** `RemovalAwaitsTheLatestReleaseOnEachHost` in `tests/unit/storage`.

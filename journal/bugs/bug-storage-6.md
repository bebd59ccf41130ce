# storage-6: a second datastore on one logical unit released the fence

**Found by** a model tester, on the testbed.

**Symptom.** With `fencing=false` on the second datastore, a fenced guest's queued write landed 21 s after its successor's first.

**Cause.** Keys and the reservation belong to the unit, but datastores were compared by path. The second one's probe could also register a fenced host again.

**Fix.** A new datastore's probe gets the ids of the units that are taken, and refuses before it changes anything there. If two are added at once, the state accepts only the first report. The second is `unusable`, with the remedy.

A pair that 0.5.0 has stored keeps working, since an upgrade must not prevent a failover. Neither releases the reservation while the other has fencing, and neither registers a host that the other has fenced. Their VMs count as unprotected, so they keep the drain time and get no fence on a live host. `status` warns.

**Cost.** The request itself is accepted, because only a host's probe learns the unit.

**Tests.** `SecondDatastoreOnOneUnitIsUnusableAndMayNotActOnIt` and `AliasOfAnEarlierReleaseNeitherReleasesNorReadmits` in `tests/unit/storage`.

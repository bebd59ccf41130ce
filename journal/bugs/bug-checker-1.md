# checker-1: the strict checker raised false alarms with preemption and admission control

**Found by** a model tester, in losses of a rack at 80 hosts: 733 `no-cascade`, 19 `format`, 6 P4 and about 180 `liveness` reports.

**Cause.** The checker knew neither preemption nor the migrations that make room, nor that a queued VM's relocation without a destination moves nothing.
It learned of admission control only from a `set` event, and not from the founding settings.

**Fix.** Each is accepted only with its cause in the evidence; see [the strict checks](../../lab/docs/evidence.md#strict-checks). A migration's source must close before its
target's first write. The excuse for a refused `enable` became narrower, and the headroom is now also checked if admission control was on from the start.

**Failed attempt.** Requiring each single victim to be necessary in hindsight rejected 6 of about 190 preemptions. Their host ended with spare room, apparently because a later plan had
placed one of its claimants elsewhere. The manual promises only the lowest priorities that suffice, so the checker verifies that.

**Test.** The tester's two scenarios, at a quarter of their size, failed with those four categories and now pass. `test_accepts_only_preemptions_and_migrations_that_make_room` and
`test_accepts_only_refusals_that_keep_the_headroom` accept a real run each, and reject eleven falsifications.

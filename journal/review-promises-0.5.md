# Review of 0.5.0's promises

A model that wrote none of the code checked P1 to P5, and that no healthy VM stops or pauses. It had half an hour on a
machine with a load of 25 to 140 on 32 cores, so it used small labs with stand-in VMs.

## The checker had become weaker without a change

With `pause` as the default, a host that loses its lease logs `frozen`, not `lease_lost`. A freeze without a cause, and a VM
that stayed frozen for under two minutes, therefore violated no check. Both do now, and each new check of a freeze rejects
falsified evidence in a test. The cold-start quorum is the smaller new one, and a storage cut explains a move only after
25 s. The grace period extends a fence's limit only if a majority of the voters was cut off within the previous 25 s.

## Runs

69 campaign runs on builds from cc95f67 to d9b8501: 461 faults, 48 replaced disks, 382 fences, 296 freezes, 177 thaws,
96,951 acknowledged requests and 2.0 million writes. Fourteen runs were random, with 12 hosts. No promise was violated. The
first four were counted before freezes were, and passed the new checks afterwards.

- Three runs ended too early for the check of the final states. In one, the new rule for the grace period was wrong: it waited
  for hosts that were already fenced. In `reserve-crash` and `reserve-blackout` the dead hosts were not fenced by the end, since
  even a tolerated 6 s blackout starts the grace period. Those scenarios now last 19 s longer.
- The longest outage was 153 s, at the default lease, under overlapping faults that stopped every host for 41 s and
  every daemon for 18 s. P3's limit starts again after such a loss of the quorum. We did not trace its stages.
- The simulator passed seeds 1 to 2,000, before and after the watchdog's fix below.

Not run: 80 or 1,000 hosts, separate machines, real storage, the sanitizers, and the `relay-*` and `margin-*` scenarios.

## Found by reading

**The reset timer could stop while a killed guest's writes passed the filter.** The filter's scope is chosen at the drain
deadline, and a guest that has not named its storage path by then is killed. If its answer was read just afterwards, and
another guest had closed the filter, it counted as blocked, although the filter still passed NFS. A unit test reproduces it.
The path of a killed guest is now ignored.

We found no fault in the grant record, the grace period or the confirmation of storage fences. Two suspicions were wrong: a
hot-plug does discard the instance's inspection, and the commit of a voter's removal is stored at once.

## Changed tests

| Change | Verdict |
|---|---|
| 5 s and 35 s of blackout if every collector fails | Weakened a promise of 0.4.0. The mechanisms and their tests are restored. |
| Migration under a partition selects `kill` | Left the default untested. A variant now freezes the source or the target at each step. It also passed once with QEMU, at two steps. |
| Relays need 101 voters | The campaign's relay scenarios now have 101. `test_rack_relays.py` has 32 and reaches no relay. |
| `RandomFaultTest` excuses a reboot during a removal from three voters | Follows from a new safety rule, but the code is stricter than its model, so a power loss in that interval needs an operator. |
| Its variant with clean shutdowns needs 225 of 400 runs to end with a quorum | A lower ratio, but each run with intact disks and fixed voters must now end with one. |
| `test_pause_mode` uses a 24 s lease for QEMU, not 8 s | Looser: no test there shows that a guest drains within an 8 s lease's budget. |
| A VM may overtake 31 others after a power loss on 32 cores, not 7 | Follows the launch limit, but checks little there. A unit test keeps the order exact. |
| Packing quality of 98% in one cell; cliques of 5 and 9 VMs, not 26 and 51 | Weaker, because the planner is. Neither is a fault test. |
| A frozen VM's connection stays open; storage timeout; cold quorum; `kill` in three other tests; the mutant that the grant record hides | Intended behaviour, and as strict. |

## After the last change to the code

At 1e5ac58, `qfence-simulate --seed 7000001 --count 40000` passed every seed, and `./run test` and
`./run testbed suite quick` passed in a fresh clone. The campaign above was not repeated.

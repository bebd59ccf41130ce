# Loosened tests of the testbed

A model's audit listed these changes, and another model restored them for 0.6.0. Loads are mean load averages on 32 shared cores.
The quick suite's cases are unchanged. A run with an expected violation fails; only the full suite accepts it, and only if it has no other.

| loosened form | today | run |
|---|---|---|
| `random` silently cancelled an interrupted snapshot | It fails the run: [known-D4](bugs/bug-known-D4.md). | Twice in `nfs random` |
| `true_reports` skipped 2 s after an election | Those reads fail the run: [known-B1](bugs/bug-known-B1.md). | `nfs random` had none; `random-reads-after-stall` fails. |
| NFS `power-loss` and `random` had a 45 s lease | The full suite has both with 90 s: [known-D6](bugs/bug-known-D6.md). | See below. |
| No 90 s stalls with the fast profile | The full suite has them. | Passed on iSCSI (load 44) and Ceph (55) |
| Each host of `random-upgrade` had to tolerate only 24 s | 33 s, unless it still runs 0.4.0's watchdog | Only constructed records |
| `random` silently drained a fenced host | It fails the run: [testbed-3](bugs/bug-testbed-3.md). | None |
| Four scenarios permitted resets on NFS | Each fails the run. One for each such fault is [known-C5](bugs/bug-known-C5.md). | Seen in `isolation` |
| Killed guests have 180 s to exit, not 60 s | Kept. The test compares the product's constant, which must exceed iSCSI's 120 s timeout. | |
| `wait_for_writes` had 600 s | 300 s. Only a Linux guest's first boot, before any fault, has 600 s. | Each run; none with Linux |
| A failed first read was an ordinary I/O error | It also fails P3. | tests/testbed/test_boot_sector.py |

A power loss with the 90 s lease, as `nfs-lock-release`, took 124 s (load 42).
`nfs random --seed 1` was stopped after three of its four rounds (load 48), so its incidents were not checked. Seven recoveries missed P3, with 131 to 201 s.
The server's lease explains two. The other five are [known-D9](bugs/bug-known-D9.md), and fail the suite.

`scsi-claim-takeover` (load 44) and `virsh` (30) passed. `iscsi restore` (35) failed only P3, with 146 s: the start was issued after 72 s,
because 0.6.0 waits for a lease and the drain time after a takeover, and the launch took 74 s.

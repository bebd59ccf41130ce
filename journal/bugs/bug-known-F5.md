# known-F5: simulated restarts without the newest overlay

- **Found by:** The simulator, in 32 or more of a million seeds before 0.5.0. A model's reading found the fixes unconfirmed.
- **How it showed:** A VM restarted without its snapshot's overlay.
- **Cause:** [Dropped and reordered reports](../following-the-domain.md#dropped-and-reordered-reports) of a guest's devices.
- **Fix:** d8b152c and 8a8c364, in 0.5.0. [lead-13](bug-lead-13.md) closes another case of that kind.
- **Test:** `qfence-simulate --only snapshots` gives every VM bursts of snapshots and block commits, under delayed packets and launches that time out.
  Each committed definition must keep the last acknowledged overlay, also after a fence, and a migration no longer ends the check.
  134,000 new seeds from 12000007000 passed, with three to five hosts. So did 20,000 ordinary seeds from 11000000000, with the earlier checker.
  Three mutants each undo one fix:

  | Mutant | Seeds until ten had failed |
  |---|---|
  | `guest_devices_reordered` | 298 |
  | `guest_devices_dropped_after_timeout` | 182 |
  | `guest_devices_acknowledged_by_value` | 57, with the first version of the run |

- **Failed attempt:** With checks at launches alone, and random hangs, the first two mutants each passed 1,000 seeds.
- **Not covered:** The simulator has neither libvirt nor the real supervisor.

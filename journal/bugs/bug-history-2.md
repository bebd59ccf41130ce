# history-2, placement-18: a VM with `ha = false` restarted after a failure during a move

- **Found by:** two model testers.
- **How it showed:** Its host lost power, or it crashed, during a live migration or a drain. It was started elsewhere.
- **Cause:** The VM was `stopping` at that moment, which counted as a requested restart.
- **Fix:** At feature version 2, `Vm::stays_stopped` keeps the failure until the migration's target has stopped. Only an
  operator's relocation, restart or enable still starts the VM.
- **Test:** `InterruptedMoveTest.VmWithoutHa*`.

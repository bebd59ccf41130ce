# known-F5: simulated restarts without the newest overlay

- **Found by:** The simulator, in 32 or more of a million seeds before 0.5.0. A model's reading found the fixes unconfirmed.
- **How it showed:** A VM restarted without its snapshot's overlay.
- **Cause:** [Dropped and reordered reports](following-the-domain.md#dropped-and-reordered-reports) of a guest's devices.
- **Fix:** d8b152c and 8a8c364, in 0.5.0. [lead-13](bug-lead-13.md) closes another case of that kind.
- **Test:** Those fixes have unit tests. 4,000 new seeds from 9140000000 passed, with 2,117 reports of devices.
- **Remaining:** The numbers of the failed seeds are not in the journal, so they could not be rerun. At the old rate, 4,000 seeds have
  0.13 failures, so this run does not confirm the fixes. Simulated guests do not number their reports, so it does not cover lead-13.

# operator-11: an aborted return was forgotten

- **Found by:** A model tester.
- **How it showed:** `undrain --restore --wait` exited with 0 although no VM returned.
- **Cause:** The mark was cleared when the move began.
- **Fix:** At feature version 2, only the VM's arrival clears it.
- **Test:** `MoveConditionsTest.AbortedReturnIsRepeated`.

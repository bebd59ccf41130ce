# history-10: a replacement host rewrote its predecessor's incident

- **Found by:** a model tester.
- **How it showed:** A closed incident got the fence time and watchdog reason of a later host of the same name.
- **Cause:** Failures were found by name and incarnation, and both repeat.
- **Fix:** At feature version 2, the removal of a host marks its failures, and they match no host afterwards.
- **Test:** `ReusedNameTest.ReplacementHostLeavesItsPredecessorsIncident`.

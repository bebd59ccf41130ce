# placement-3: no room was made for an evacuation

- **Found by:** A model tester.
- **How it showed:** A VM stayed on a host without storage, although one migration would have freed a host.
- **Cause:** Only queued VMs made room.
- **Fix:** Every VM that must leave its host does. An affinity group also leaves as a whole if one member has lost its datastore;
  that part has no test.
- **Test:** `RoomMakingTest.MakesRoomForAVmWhoseHostHasLostItsServiceLink`; the tester's script covered lost storage.

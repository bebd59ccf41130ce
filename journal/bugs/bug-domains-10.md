# domains-10: A hot-plugged disk was stored with a duplicate address

- **Found by** a model tester of the fixes of definitions. 0.5.0 has it too.
- **Symptom.** A USB disk got the port of an unplugged tablet, and the failover failed.
- **Cause.** The unplug of such a device is not stored, and conflicts were removed only in pending definitions.
- **Fix.** The unplugged device loses its address and boot order, so libvirt assigns it another address.
- **Cost.** None.
- **Test.** `tests/unit/libvirt/definition_changes_test.cc`: HotPlugTakesTheAddressOfAnUnpluggedDevice.

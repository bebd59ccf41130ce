# guests4-8: the wrong interface is stored after a hot-plug

**Found by** a model tester. Beside an interface without a MAC address, a hot-plugged one of the same model was gone after the next start.

**Cause.** The interface that the start had created was taken to be the one with the lowest address.

**Fix.** The report keeps libvirt's order of devices, and from feature version 2 the first similar interface is the start's.

**Cost.** None. **Test.** `LiveDevicesTest.StoresHotPluggedInterfaceBesideOneWithoutAddress`, which failed before the fix.

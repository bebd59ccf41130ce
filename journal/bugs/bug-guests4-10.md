# guests4-10: a clone with an external snapshot cannot be adopted

**Found by** a model tester. `import libvirt` left the VM in `error`, and the error's remedy failed in the same way.

**Cause.** `dumpxml --migratable` omits the part of a chain that libvirt detected, and the adoption required chains of equal length.

**Fix.** The adoption compares only as much of a chain as the XML states. An empty `<backingStore/>` still ends one. The supervisor then stores the whole chain.

**Cost.** None. **Test.** `LiveDevicesTest.AdoptionAcceptsChainWhoseTailLibvirtDetected`, which failed before the fix.

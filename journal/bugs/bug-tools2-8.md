# tools2-8: a restart takes its own previous domain for an unmanaged one

- **Found by:** A model tester.
- **How it showed:** Within 16 runs of `vm restart` for a guest that had to be killed, the VM entered `error`: "an unmanaged domain runs".
- **Cause:** libvirtd removed the old domain between two calls, and the -1 of `virDomainIsPersistent` counted as true. 0.5.0 repeated such a start; an earlier fix had made the refusal final.
- **Fix:** A domain that is gone blocks nothing, and another error is repeated.
- **Cost:** None.
- **Test:** `DomainThatHasJustEndedBlocksNoStart` in tests/unit/libvirt/domain_start_test.cc.

# history-12: the witness accepts a VM without XML

- **Found by:** A model tester.
- **How it showed:** The VM was stored, and its starts failed.
- **Cause:** The requirement followed the answering host's hypervisor.
- **Fix:** It also holds once any host has reported a libvirt hypervisor to the state. A first attempt waited for the listing of offers, which a request just after the founding overtook, so a host now reports that when it joins.
- **Cost:** None.
- **Test:** tests/unit/api/definition_checks_test.cc.

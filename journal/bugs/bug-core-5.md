# core-5, operator-7, tools-9: a disarmed cluster restarted VMs

- **Found by:** A model tester.
- **How it showed:** One host's lost service link or datastore moved its VMs during network work.
- **Cause:** These evacuations did not check the arming.
- **Fix:** They wait until the cluster is armed. A drain still moves the VMs.
- **Cost:** Those VMs lack their network or storage meanwhile.
- **Test:** `MoveConditionsTest.DisarmedClusterMovesNoVmForALostLinkOrLostStorage`.

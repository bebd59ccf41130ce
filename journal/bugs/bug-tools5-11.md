# tools5-11: a hot-plugged local disk set no pin

**Found by** a model tester. After its host's failure, the VM wrote another host's obsolete copy of that disk.

**Cause.** A pin was set only at an instance's report, and at a change of the host's offers.

**Fix.** Storing a running guest's changed devices also updates the pin.

**Test.** `HotPluggedVolumePinsTheVm`. The tester's script failed before, and passes.

# guests6-4: an earlier host's pin hid a hot-plugged local volume

**Found by** a model tester. A listing without libvirtd had made a shared pool seem local on the VM's first host. After a failover and the hot-plug of a local volume, a restart moved the VM to the first host's copy.

**Cause.** Only the pinned host could replace its presumption.

**Fix.** A presumption about another directory, on the host where the VM runs, replaces it too. A pin that the definition no longer uses ends when the VM runs on another host.

**Cost.** A VM has one pin. If its first directory is really local, and its current host mounts it remotely, only the new directory keeps it from other hosts.

**Tests.** `HotPluggedVolumeReplacesThePresumptionOfAnEarlierHost` and `RunOnSharedStorageOfAnotherHostEndsThePinForGood`, which failed before.

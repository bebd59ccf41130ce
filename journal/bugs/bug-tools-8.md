# tools-8: a restore took a `shared` device for claimable

- **Found by:** a model tester.
- **How it showed:** With a `path` outside /dev and a `volume_group`, the restore did not ask for `--old-state-is-erased`, and the
  old hosts launched the VM.
- **Cause:** The restore recognized a device only by its path.
- **Fix:** A `shared` datastore with a volume group is a device.
- **Test:** `BackupTest.VolumeGroupOnASharedDeviceCannotBeClaimed`.

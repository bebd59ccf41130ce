# storage-8: a stall kills NFS guests with only shareable or transient disks

- **Found by:** A model tester.
- **How it showed:** A stall of 50 s killed both kinds with "cannot freeze".
- **Cause:** A guest with locks but no exclusive image was killed, because no successor could ask for those locks.
- **Fix:** Locks on shareable files block no successor, so they permit a freeze. The overlay of a transient disk counts as an exclusive image.
- **Cost:** A guest restarts if the previous host's libvirtd deletes its transient overlay.
- **Test:** `ImageUpkeepTest.SuccessorAndFrozenGuestMeetOnTheOverlayOfATransientDisk`. The shareable case was checked only with the tester's script.

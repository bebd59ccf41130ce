# A recovered test guest on NFS wrote nothing

**Found by** a model's campaign. The VM was `running` for 150 s, and no log had an error.

**Cause.** Unknown. The test guest halted silently if its first read failed. The testbed exports with `no_root_squash`, so the old host's libvirtd can give the image to root (lead-4). A refused write would have shown as `io_blocked`, but a refused first read fits, if the image's mode forbade it. That was not shown.

**Fix.** The guest now repeats that read, and counts each failure in `error_count`, which fails the checker. The scenario was not run again.

**Test.** None.

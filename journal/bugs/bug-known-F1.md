# A recovered test guest on NFS wrote nothing

**Found by** a model's campaign. The VM was `running` for 150 s, and no log had an error.

**Cause.** Unknown. It did not recur in two runs of `nfs-lost-recall`, at load averages of 42 and about 50 on 32 cores, nor in a model tester's two with a 60 s stall. Two causes fit:

- The old host's libvirtd gave the image to root ([lead-4](bug-lead-4.md), now fixed). The API shows that as `io_blocked`, but that scenario's evidence had no `guest_state`.
- A request hung, which qfence does not report ([testbed-2](bug-testbed-2.md)).

A failed first read fits less well: `error_policy='stop'` pauses the guest, which is reported.

**Fix.** None. After a failed step, the testbed now saves `vm list`, the images' owners and libvirt's view of each guest. A failed first read fails P3.

**Test.** `nfs-lost-recall` in the full suite.

# known-F4: two short losses of a service link moved a healthy VM

**Found by** the simulator, once, at 110 hosts. The seed now passes with and without the earlier fix, and the old gap between the losses was not tried again.

**Cause.** Unknown.

**Fix.** None was attempted yet. It is open.

**Test.** None; it was not reproduced.

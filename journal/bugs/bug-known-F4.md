# known-F4: two short losses of a service link moved a healthy VM

**Found by** the simulator, once, at 110 hosts. The seed now passes with and without the earlier fix, and the old gap between the losses was not tried again.

**Cause.** Unexplained, since the seed's number is not known. With the old gap of 10 s, 60 directed runs at 110 hosts moved no VM.

The same symptom has one known cause: the host's daemon is down for nearly the whole gap. See test-2 in [loosened-tests.md](../loosened-tests.md).

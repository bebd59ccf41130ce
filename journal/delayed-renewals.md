# Delayed renewals of a dead host

A restarted collector had no datagram session with a voter behind a partition. It queued its rounds for
up to 15 s and delivered them after the partition. A host that had died meanwhile looked alive for one
silence timeout, and received a VM. There were two causes: the transport held datagrams for longer than a
handshake needs, and the receiver took the arrival of a renewal for the time at which its host was alive.

## The queue

| Option | Result |
|---|---|
| A shorter age limit | Rejected. A handshake under 5 s of delay takes 10 s, and a limit of 10 s fixes nothing. |
| No queue | Rejected. Each first contact would lose its datagram, also on a fast network. |
| The reply names the hello that it answers | Chosen. A datagram that was queued with or after that hello has waited at most one round trip. |

Version 0.2.0 ignores the reply's payload and sends none. With such a peer, only the datagrams of the last
250 ms are sent.

## Delay in the network

A switch can also hold datagrams. Each one already carries a reading of the shared schedule, so its time
in transit is known without a new field. Safety must not depend on that clock, so it corrects only silence.
A late renewal is still granted from its receive time, and still postpones the fence.

| Option | Result |
|---|---|
| Discard late renewals | Rejected on paper: the lease must survive delays above the silence timeout. |
| Always backdate by the delay | Rejected on paper: a host behind 3 s of constant delay would be silent for good at an 8 s lease. |
| Backdate by the delay less the duration of the current contact | Chosen. A burst after a gap is backdated; a stream is not. |

In virtual time, datagrams that were held for 5 s made a dead host look alive in both modes, whether they
were held before or after the collector. None does now. A host that dies behind a constant delay still looks
alive until its last renewal has arrived, which no receiver can avoid.

## A fence that seems 0.5 s late

Some lab runs fenced one renewal interval later than the host's deadline plus the margin. A cut in
virtual time between a renewal and its grants reproduces this in both modes. The voters' records are the same
as if the grants had arrived, so any earlier fence would be unsafe. The downtime from the fault is no longer
than in the worst phase: only the reference point, the last deadline, is earlier.

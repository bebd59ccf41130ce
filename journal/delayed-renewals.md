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

## Renewals older than a lease

[Seed 50193196](simulator.md) showed that a late renewal postponed a fence without limit. A datagram that is
older than one lease is now discarded, which is always safe. The first version was wrong in one case, which a model
review found: a returning host with a later schedule made everything in transit look expired, and four of twelve
hosts lost their lease under 1.5 s of delay. Nothing is discarded for one lease after such a step.

## A regression that was an old bug

Three points of the tolerance plot were worse in 0.3.0 than in 0.2.0. We blamed the overloaded machine, but
20 hosts failed the two delays as well. At the onset of a delay a host hears nobody, and skipped a broadcast
if less than one renewal interval had passed since the last. That was true whenever a timer fired less late than
the previous one, which never happens in exact virtual time. The gap of two intervals put the limits at
3 s and 19 s, exactly on the plotted points. A host now skips a broadcast only if its next renewal is still in time.

| Tolerated delay, 80 hosts in virtual time, timers up to 1 ms late | 8 s lease | 45 s lease |
|---|---|---|
| 0.2.0 | 2.97 s | 18.98 s |
| Before the fix | 2.97 s | 18.98 s |
| After | 3.22 s | 19.34 s |

In the lab, 3 s, 3.2 s and 19 s now fence no host. A blackout costs 186 datagrams/s instead of 148. The third
point, a 39.5 s blackout, is past the limit, which was 38.85 s in all three versions. There the count depends on
the phase: 39 s fenced 18, 0 and 40 hosts in the three plots.

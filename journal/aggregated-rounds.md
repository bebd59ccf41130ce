# Aggregated rounds

All-to-all renewal at 1,000 hosts and an 8 s lease made each host send and receive 7,992 datagrams a second, or 4,040 once surplus voters were omitted. [docs/leases.md](../docs/leases.md#comparison) has the full comparison.

## Format

A round with one bit for each host was the first plan. A voter must know the incarnation to refuse it, though, and a lagging voter must still grant a new one. A hash of all incarnations fails whenever hosts are joining, and a few low bits of each are unsafe when they wrap. One varint for each host is exact, and 1,000 hosts still fit in one datagram while incarnations are below 63.

## Choosing collectors

Each host chooses for itself from six candidates that all hosts derive alike, so there is no election.

The hard case is a host that reaches a majority but no collector. Falling back to direct renewal on a timeout would make every host do so after a blackout: a million renewals at once. The host therefore probes four voters with each renewal, and falls back only if 40% answer and tallies have had time to arrive too. During a blackout of 1,000 hosts, the mean stays at 67 datagrams/s.

The first version kept its six candidates until the configuration changed. After all six crashed, 250 hosts stayed at 3,841 datagrams/s each, for good. With revoked candidates replaced, the rate returns to 70.

## The default

| | All-to-all | Aggregated |
|---|---|---|
| Lease thread CPU, 80 hosts, 45 s lease (median / busiest) | 0.35% / 0.42% | 0.11% / 0.66% |
| The same with 250 hosts | 1.66% / 2.11% | 0.18% / 2.16% |
| Least slack under 1.5 s of delay at an 8 s lease | 3.5 s (calculated) | 0.58 s (lab, 250 hosts, at the end of the delay) |
| Healthy hosts lost under 3 s of delay, 250 hosts in virtual time | 0 | 242 of 244 |

The CPU figures are single runs on a shared, loaded machine. A false fence costs more than a fraction of a core, so all-to-all is the default while its cost stays near 1%: up to 100 voters.

## Left open

A collector's load grows with the cluster: 2.2% of a core at 250 hosts and the default lease, and four times the datagrams at 1,000. Rotating the role would level it, but all hosts would have to switch at about the same time, or two sets of collectors would run. It was not built.

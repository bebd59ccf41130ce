# Network faults without privileges

The lab runs without root, and the daemon has no fault injection, so a proxy applies the faults. The
risks were that it becomes the bottleneck at 1,000 hosts, and that a proxied fault is gentler than a
real one.

## Cost

Each worker thread owns the sockets of some hosts and has its own copy of the faults, so the data
path takes no lock. Measured with 1,000 hosts, 8 threads and 200-byte datagrams between random pairs,
for 3 s, on a shared 32-core virtual machine at a load average of 28. No process read the forwarded
datagrams, so the figures exclude waking a receiver.

| offered datagrams/s | lost in the proxy | CPU per datagram | time to acknowledge a command |
|---|---|---|---|
| 28,000 | 0 | 30 µs | 0.8 ms |
| 100,000 | 0 | 17 µs | 0.9 ms |
| 364,000 | 0 | 12 µs | 3.4 ms |

The cost falls with the rate as wake-ups are shared. All-to-all renewal at 1,000 hosts and 4 Hz would
need 48 cores in the proxy alone, so that size can be run only with aggregated rounds.

## Where a simple proxy would be too gentle

| simple behaviour | what it would hide | model |
|---|---|---|
| A killed host's sockets close, and the proxy forwards that. | Peers would learn of a power loss at once. | The power-off precedes the kill, and holds back the reset until the host returns. |
| Loss applies only to datagrams. | The log would be immune to 30% loss. | Each 1,460-byte packet is drawn separately, and a loss costs a doubling retransmission timeout. With no fast retransmit, this is harsher than TCP for bulk transfers. |
| A one-way cut blocks one direction of a stream. | TCP needs acknowledgements in the other. | The open direction stalls after one initial window. |
| A storage cut queues writes until it ends. | A dead VM's write would arrive after the heal, which its reset host could not send. | They are discarded. `hold_writes` is the separate fault that delivers them. |

One difference remains: the kernel accepts a connection to the proxy during a cut, so `connect`
succeeds and the handshake after it hangs. A daemon needs a timeout on both.

Saturation is computed instead of generated, since filling 20 links would take the cores that are being
measured. It fills the outgoing queue by default, as on a migration's source.

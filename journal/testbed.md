# The testbed

## The problem

Up to 0.4.0, every test used stand-in VMs or an unprivileged libvirtd on one machine. The first
deployment on booted hosts found twelve faults within hours, among them lost data after a snapshot
and a package whose library update killed every VM. No test could have seen them: they need systemd,
a kernel of the host's own, and storage with locks.

## Where writes are recorded

| option | result |
|---|---|
| Capture packets at the server's port (the prototype) | Rejected. It sees a write that arrives, not one that is accepted, so a working storage fence looks like a second writer. |
| Poll the files inside the storage server | Rejected without a trial: it runs under emulation, with the guest's clock. |
| Serve the storage server's own disk from an nbdkit plugin | Chosen for NFS and iSCSI. It sees each write at the medium, natively, in any image format. |
| Read the image's first object every 20 ms | Chosen for Ceph, whose OSD runs natively. The records form a ring of 64, so none is missed. |

A guest continues after the highest sequence number on its disk. A start on an old image then shows
as a repeated number, and needs no second checker.

The negative control stops the watchdog, turns its device and its filter off, and declares no
datastore. On Ceph the old guest then wrote between its successor's writes, and the checker reported
P1, P2 and a lost write. With the datastore declared, the same sabotage passes.

## The cost of a launch

A start took 25 s, and two at once exceeded 0.4.0's launch timeout forever. The journal showed four
runs of `apparmor_parser` for each start. One run, on an otherwise idle host:

| option | time |
|---|---|
| Debian's default | 2.7 s |
| `no-minimize` | 2.7 s |
| `compress-fast`, `no-diff-encode` | 2.9 s |
| `no-expr-simplify` (chosen; the policy is the same) | 0.7 s |

A start then takes 12 to 20 s on a lightly loaded machine, and over a minute at a load of 100 on 32
cores. Times to the first write therefore say little about real hosts. The time until the start is
issued hardly depends on the load.

## One vCPU in CI

At a load of 90, two rebooting hosts of one run hung. In one, two vCPUs stayed at the same instruction
in `inet_getpeer`, the first time that the kernel used it. Our reading is that the kernel patched a
static key there, and QEMU 7.2 kept running a stale translation; we did not prove that. A host with one
vCPU has no such race. It boots in 90 s instead of 28 s (at loads of about 60 and 7, so the true ratio
is smaller), and its starts are slower. CI uses one vCPU, because a rare hang there blocks every change.
The default stays at four, which leaves NFS's 90 s lease more room within the two minutes.

## Isolation

Named network namespaces and pid files, as in the prototype, leave machines behind when a run is
killed. The testbed instead runs as process 1 of new process, network and mount namespaces, with a
tmpfs on `/run`. The kernel then removes everything.

A power loss is QMP's `stop`, and the power returns with `system_reset`. That keeps the taps and the
logs' connections. The firmware follows each reset with four of its own, which first counted as
resets by the watchdog.

## Wrong guesses

- q35 has an iTCO device whose driver loads beside the i6300ESB's, so `/dev/watchdog` was a race. The
  other driver is now blacklisted.
- A timer of `systemd-run` may fire a minute late, which looked like a slow handover.
- A Linux guest's boot was first allowed as much time as its first boot had taken. Under a changing
  load it took between two and over four minutes, so P3 now ends at the state `running` for those guests.

# Where libvirt runs

libvirt's calls block for as long as libvirtd hangs, and a process that has used its client library has
19 MiB resident. The daemon and the watchdog have 32 MiB together, and may never block.

| option | assessment |
|---|---|
| A module in `qfenced`, with worker threads | Not built. A launch in flight would be lost with the daemon, and adoption after a restart would need its own code. |
| One helper process for each host | Not built. It needs a second table of instances, and its crash affects every VM. |
| One supervisor for each domain, as the watchdog's child (chosen) | 2.1 MiB of private dirty memory for each VM. The daemon's two drivers differ only in a command line, and a restart of the daemon or of libvirtd needs no handling. |

The domain is created paused and resumed only once the watchdog holds its process. Without that, libvirtd
could finish a launch after the watchdog had verified that no VM exists.

In the three-host demo, the first write of the restarted guest came 0.78 s after the fence (one run, under
software emulation, on a shared, loaded machine).

## Migration

libvirt does not export the phases of a migration, so the target cannot start its own QEMU. The source
migrates peer to peer, and the target's supervisor attaches the paused domain when it appears. A target
that is stopped before that can leave a paused domain behind, which the periodic inspection destroys.

The gap between the source's last write and the target's first was 12 and 21 ms for stand-in VMs, and
312 and 316 ms for QEMU guests. The stand-in figure bounds what the commit costs. We did not break down
the rest, which includes libvirt's teardown of the source.

The fault tests hold five migrations at five steps by freezing the process that acts next, and then crash,
pause or cut off all sources, all targets or the leader. We first asserted that a VM never restarts if
the host that holds its state survives. That was wrong in two cases, and the tests now list the steps
that must not restart:

- The source had exited, but its report was not committed when its host failed. The cluster cannot know
  that the target has the final state, because a source may continue after a failed transfer. Resuming old
  memory on a newer disk would corrupt it, so the VM restarts.
- The target was cut off from the cluster but not from the source. The transfer completed, and the target
  was then fenced with the VM.

QEMU guests first had three of the nine combinations of victim and fault. The other six passed at their
first run, each at all five steps, in 34 to 36 s. With fewer than 16 cores, only the transfer is tested.

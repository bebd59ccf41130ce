# From the placements to the last VM's first write

After the fence margin, 800 VMs took 184 ms to write again, against 44 ms for only launching them.
The stage table blamed the launch queue (82 ms) and the disk open (72 ms), so we suspected the
daemon's round trip for each launch slot and the block service's epoch commit. Both guesses were wrong.

## The path without a cluster

`qfence-launch-bench` (`./run build qfence-launch-bench`) restarts a quarter of the VMs through real
watchdogs, 8 at a time on each, while the others keep writing. These are 800 of 3,200 VMs on 60 hosts
with `--write-interval-ms 350`, on a quiet 32-core machine; six runs of three rounds.

| variant | last first write, ms |
|---|---|
| 4 shards | 47 (46 to 49) |
| 8 shards (now the lab's default at this size) | 40 (36 to 40) |
| 16 shards | 37 (36 to 39) |
| 16 shards, files in memory | 34 (33 to 35) |
| 16 shards, a scheduler slice of 0.1 ms for shards and watchdogs (rejected) | 42 (38 to 47) |

So the path alone was at the floor already, and durable epochs cost 3 ms. It is bound by CPU, at about
1.4 ms for each VM, and with four shards by each shard's one core. Therefore we kept the launch queue
in the daemon and the reply to an open behind the commit. For 3,000 VMs on 750 hosts, three runs gave
177, 212 and 275 ms; the hypervisor withheld CPU during the last two.

## Reports competed with the recovery

In a profile of a real recovery on a loaded machine, the daemons and their disk threads had 36% of the
samples in the launch window, as much as the VMs, watchdogs and shards together. Each VM that opened its
disk was reported at once, and 61 hosts stored and applied those reports while later placements and
launches waited for the same cores, disk and node threads.

A host now reports its recovered VMs in one batch, 100 ms plus 0.5 ms per host after the first launch.
Waiting only for a host's own launches would not do: hosts with 3 VMs finish long before those with 18.

| `./run bench recovery`, alternating | end of the margin to the last VM, ms | that run's floor, ms |
|---|---|---|
| Reports at once | 75, 110, 133 | 43, 49, 57 |
| Delayed batch | 60, 97, 75 | 43, 52, 49 |

Only the first pair had the machine to itself; the hypervisor withheld CPU in the others. The cost is
that the API shows such a VM as `starting` for that long. A QEMU guest that takes longer than the delay
to launch is reported at once.

## Not done

- A fifth of a stand-in VM's launch (0.28 ms) is `cpuid` instructions in glibc's start-up, which trap on
  a virtual machine. Only a program without glibc avoids them, and no real guest would gain.
- Closing the watchdog's descriptors in each child costs about 0.03 ms, under 1 ms of a recovery.
- Creating the processes during the margin would act on an uncommitted epoch.

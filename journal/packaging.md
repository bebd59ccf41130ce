# Telling an upgrade from a shutdown

systemd sends `qfenced` the same signal for a restart and for a shutdown. A restart must leave the VMs
alone, and a shutdown must move them while libvirt, the network and the watchdog still run.

| option | result |
|---|---|
| `ExecStop` of `qfenced` asks whether the system is stopping | Rejected: a wrong guess moves every VM of a host during an upgrade. |
| A logind delay inhibitor | Rejected: it needs a D-Bus client in the daemon. |
| A separate unit that is ordered after the others, and whose `ExecStop` sends `SIGUSR1` | Chosen. Only a shutdown or an operator stops it. |

Ordering after `libvirtd.service` is not enough, because systemd stops each guest's scope by itself.
libvirt 9.0 creates those scopes with `Before=virt-guest-shutdown.target` (seen in the strings of
`libvirt.so`), so `qfence-handover.service` is ordered after that target.

`needrestart` restarts services that map a replaced library, which for the watchdog would kill the
host's VMs after an upgrade of libc. The package excludes it.

In 0.4.0 that file was declared but missing: CPack dropped a directory outside the prefix without a word,
and no test looked into the package. It is now an ordinary `install()` rule of the package's component.

## A handover that ends

Two migrations at 256 MiB/s move at most 600 GiB in 20 minutes, after which systemd killed the rest.

| option | result |
|---|---|
| No timeout | Rejected: `reboot.target` forces the reboot after 30 minutes anyway, and a host without a majority would never finish. |
| Migrate only if the host's memory fits the time | Rejected: it misses a migration that does not converge, and moves all of a large host cold. |
| The unit shuts the guests down with `virsh` | Rejected: they would count as crashed, and use up restarts. |
| The planner ends live migration 15 minutes after `Leave` | Chosen. It costs one stored time. The rest are stopped cleanly, and the unit waits 28 minutes. |

## Restarts and the boot order

`Restart=on-failure` left `qfenced` down after a stray SIGTERM or SIGHUP, which stops the host's VMs one
lease later. With `Restart=always`, the daemon would return after a handover and cancel it. So the
handover unit first queues a stop job for it, which systemd runs after the handover and which bars the restart.

`qfenced` was ordered after libvirtd and the watchdog, and both wait for `remote-fs.target`. A host without
storage therefore did not vote. Only the handover needs that order, at shutdown, so only its unit has it now.

The testbed's scenarios `restarts`, `reboot` and `boot-without-storage` run all of this under a booted
systemd, except the 15 minutes, which a unit test covers.

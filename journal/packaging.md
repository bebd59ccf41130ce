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

None of this has run under a booted systemd: the tests use `systemd-analyze verify` and mocks.

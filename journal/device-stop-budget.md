# The device's share of the stop budget

With timeout *T*, 0.4.0 sent its last keepalive 4*T* + 0.5 s before the deadline, and began to stop the VMs 5 s before that.
At 3 s this cost 12.5 s of tolerated blackout, which left 26 s. One factor of two is for drivers that reset at 2*T*. The other is
for `watchdog_release()`, which sends a keepalive when a process dies with the device open.

## The first factor

| driver | source, Linux 6.1 | from a keepalive to the reset |
|---|---|---|
| `i6300esb` | Two stages of 512 ticks for each second; a tick is 2^15 cycles of 33 MHz | *T*, 1.7% long |
| `sp5100_tco`, `hpwdt`, `ipmi_watchdog` | One countdown, according to an earlier model review of the source; only IPMI was run, against an emulated BMC | *T* |
| `iTCO_wdt` | Only version 1 halves the value for the second countdown. Fewer than four ticks are refused, so versions 1 and 3 refuse 3 s. | 2*T* if it accepts 3 s; otherwise *T* to 2*T* |
| any other | | 0 to 2*T* |

No physical device was tested.

## The second factor

| option | result |
|---|---|
| A second process, or systemd's descriptor store, holds the device | Rejected on paper. `KillMode=mixed` kills the holder with the watchdog, and the store closes when the unit stops. Neither provably outlives it. |
| Shorten the timeout as the deadline approaches | Rejected on paper: iTCO accepts nothing shorter, and each change is a further BMC command that can fail. |
| Keep the factor, and verify the stop during the countdown | Chosen. |

We had assumed that the stop must be verified before the last keepalive. It must only be verified before the reset, because
feeding can resume. So the last keepalive stays two countdowns before the deadline, and the stop begins 5 s before the *earliest* reset.
That reaches the figures that a holder would, 35.25 s and 32.25 s, with no new assumption about safety. The price is that the
time to verify is exactly 5 s, where it was 5 s plus an unplanned countdown.

It needs one new rule. If the countdown is longer than those 5 s, a late extension can be usable and yet permit no keepalive, and the VMs would run
into the reset. Such an extension is ignored (`late_extension_accepted` in `spec/device.pml`). The variant first held, wrongly:
with a countdown of three ticks the model had no such extension.

At a lease of 8 s that time was 1 s, half of it for the seal, and every emulated host was reset in a stall. With a device it is now at least 2.5 s.
An earlier freeze only pauses, while a late verification resets. That was still too little for emulated hosts on a machine with a load average of 40 to 60:
in one run, two of three neither drained nor sealed in 1.25 s. We have no figure from real hosts.

## A BMC that fails or is slow

`ipmi_watchdog` stores a timeout before it asks the BMC, and shows an error only in a keepalive's result, which 0.4.0 ignored. Now the first keepalive must succeed, and no
extension is accepted while the last one has failed. The daemon also stops renewing; otherwise the host would stay frozen and never be revoked.

One answer delayed by 3.2 s used to reset a healthy host, and blocked the thread that kills. Keepalives now have their own thread and are at least 250 ms apart. IPMI's default
is 6 s, which has the same reset latency as 3 s had. The remaining gap: a last keepalive that the BMC delays, an unverified stop, and the watchdog's death just before
the reset can together exceed the budget by that delay. The storage filter has closed by then.

## Reset or power loss

`WDIOC_GETBOOTSTATUS` now refines the fence reason. Of the drivers above only `i6300esb` and `sp5100_tco` set the flag, so its absence still means either.

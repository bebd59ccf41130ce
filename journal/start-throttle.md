# A start throttle that ends gradually

## Problem

A throttle must not break P3, so 0.4.0 lifted it at one instant. With 300 VMs that boot for 35 s and `max_starts_per_host = 8`, that was after
10 s, and 284 VMs then booted at once. It also reserved `boot_ms` and a 30 s boot allowance, one after the other.

## Options

The planner keeps no state, so the rule can use only B, the booting VMs, and W, the waiting VMs behind the next one. D is the time
that P3 leaves, and b the boot time. The first three were rejected on paper.

| the next VM starts this long before the end | flaw |
|---|---|
| W x b / limit | If the limit cannot fit, most of these times are in the past: the same burst, at the beginning. |
| W x D / (B + W) | Even for long boots. VMs that finish leave B, so with short boots it accelerates, and exceeds a limit that would have fitted. |
| W x b / B | The least concurrency that fits, but if b > D it starts half of all VMs at once. |
| **the smaller of the last two** | Chosen. |

The allowance is now max(30 s, `boot_ms` + 10 s). `start_throttle_test.cc` recovers 100 VMs on one host with a limit of 8 and the default lease.
With 35 s boots, at most 8 start in any second, and the last after 30 s. With 10 s boots at most 27 boot at once, where an even
spread has 23. With 2 s boots the limit holds.

# What screenshots of the web page showed

The browser tests passed at once. Screenshots of an 80-host rack failure, reviewed by a model, found
what they had not:

| seen | cause | change |
|---|---|---|
| The first VM ran 0.4 s before "fenced", which reads as a violation of P2. | The row showed the rack's last fence. | The timeline shows the first and the last. |
| A cut-off host showed 801 VMs running, its rack in green and "Survivable". | Its state is from before the cut. Those VMs were already stopped. | Without a quorum these figures are "Unknown", and status warns that the host has no lease. |
| Healthy hosts had 2.9 s of slack at an 8 s lease. | The first lease was measured against the default stop budget of 5 s. | Fixed in the lease code; now 6.3 s. |
| "No majority left" for 41 of 81 voters. | The witness never joins, so it was not counted. | Fixed in the planner. |

The timeline comes from the replicated state, not from samples in the page: an operator usually opens
the page after the alert, when a 2 s recovery is over.

# known-D10: a reset of all hosts after a crash gave 145 s of outage

- **Found by:** A model's fault test.
- **How it showed:** See stall-grace.md.
- **Cause:** 38 s before the second fault, its 41 s, one lease of 46 s, and a wait of 20 s for the missing host.
- **Fix:** No VM waits for a host that the leader has not heard for 40 s, since that host has had the whole lease to boot. Its VMs wait only for the
  hosts that are joining. The lease cannot be shortened, because no voter has its grant record.
- **Cost:** A host that boots over 40 s after the majority can find its VMs elsewhere.
- **Test:** `SecondFailureTest.ResetOfAllHostsAddsNoWaitForTheFailedHost` failed before. On real processes, with 30 s without power, the outage fell from 134 s to 114 s.
  It still grows with the time without a majority.

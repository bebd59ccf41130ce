# lead-14, known-B3: an older report of a host replaced a newer one

**Found by** a model's reading. Reports take different paths, so a late one could mark storage or the hypervisor as failed again, begin an
evacuation, or clear a guest's release. We reproduced it for storage in the simulator, and not on real processes. Whether it caused the one
observed pair of `datastore_lost` and `datastore_restored` is unknown.

**Cause.** Only device reports had an order.

**Fix.** Every proposal of an agent carries its watchdog's join token and its send time on the host's monotonic clock, which also orders
the reports of successive daemons. The leader drops one that is older than the latest of that token. A proposal is addressed to one term, so
the order needs no replicated state. A witness is exempt, because its token survives a reboot; it has no VMs or storage to report.

**Rejected.** A short expiry would drop every report of a host behind a congested link, and get that host revoked.

**Cost.** An overtaken report is repeated after 750 ms. Reports of a 0.5.0 daemon, or to a 0.5.0 leader, remain unordered.

**Test.** `ReportOrderTest`.

# Z1: (also Z14) the manual and the alert rules disagreed

**Found by** a model's reading. `QfenceServiceLinkLost` had two severities, and a fence was said to take one lease although a host that only sends takes 1.45.

**Cause.** The texts were not updated.

**Fix.** The manual follows the rule file, and says where the lease starts. `QfenceFenceOverdue` keeps its 2 min: by `ClusterView::is_failing`, a host that is heard counts only from its revocation.

**Test.** None; only texts changed.

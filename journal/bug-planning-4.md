# planning-4: admission control refused a setting that starts a queued VM

- **Found by:** A model tester, as a regression of an earlier fix.
- **How it showed:** `cluster set preemption=true` was refused in an outage.
- **Cause:** A queued VM needs no headroom, so its start counted as a new shortfall.
- **Fix:** A setting, `max_migrations_per_cluster` too, is admitted if it gives a queued VM a host, now or after the pending fences.
- **Cost:** Such a setting can create a shortfall, and then only gets a warning.
- **Test:** `SettingThatStartsAQueuedVmIsAdmitted`.

# history-9, history-16, page-1, known-B10: an incident showed a wrong downtime

- **Found by:** model testers, and a model's reading (known-B10).
- **How it showed:** Outages of 27 to 106 s read 8.5 s, after a confirmation in a disarmed cluster, a reboot or a lost quorum. An
  outage of 8 s read 38 s if the leader had not heard the host before.
- **Cause:** The fault was dated by the leader's own grants, and only in `Revoke`. The other revocations got a bound from the
  fence, which was shown like a measurement.
- **Fix:** Each voter's report has the time since it last heard the host hold a lease. At feature version 2, `Fenced` carries the
  latest of them, so each kind of revocation is dated, including the time without a leader. If no voter knows it, or cluster time
  stops before the recovery, the incident has `is_estimate`, which the CLI and the page show.
- **Cost and limits:** About 4 bytes for each observation. CSV output has the mark in a further column. The rest of known-B10
  stays open: moves for lost storage, stalls, and failures at feature version 0 are no incidents.
- **Test:** `IncidentTimeTest`.

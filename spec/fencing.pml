/* Leases, revocation and the fence proof, with restarts of voters and of the holder's daemon. */

#define MODEL_BUGS grant_for_previous_run, renewal_after_abandonment
#include "lease_core.inc"
#include "direct_renewal.inc"

/* A new run would attribute an old grant to its own first renewal. */
inline reinterpret_grant(voter) {
  granted[voter] = 0;
  grant[voter] = (BUG == grant_for_previous_run && grant[voter] > 0 -> LEASE : 0)
}

active proctype Holder() {
  do
  :: d_step { advance_direct_timers() }
  :: d_step { !has_final_deadline || BUG == renewal_after_abandonment -> extend_deadline() }
  :: d_step { deadline > 0 -> write_in_flight = 2 }
  :: d_step { renewal = 0; reinterpret_grant(0); reinterpret_grant(1); reinterpret_grant(2) }
  :: d_step { !has_final_deadline -> has_final_deadline = true; final_deadline = deadline + MARGIN }
  od
}

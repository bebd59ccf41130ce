/* Pause mode: the watchdog freezes the VMs when the lease ends, and a renewal resumes them. */

#define MODEL_BUGS resume_on_contact, final_deadline_while_frozen, no_freeze, resume_is_reachable
#include "lease_core.inc"
#include "direct_renewal.inc"

bool is_running;
bool is_frozen;

active proctype Watchdog() {
  do
  :: d_step {
       advance_direct_timers();
       if
       :: is_running && deadline == 0 && BUG != no_freeze -> is_running = false; is_frozen = true
       :: else
       fi
     }
  :: d_step { extend_deadline() }
  :: d_step {
       deadline > 0 || (is_frozen && BUG == resume_on_contact) ->
       assert(!(is_frozen && BUG == resume_is_reachable));
       is_running = true;
       is_frozen = false
     }
  :: d_step { is_running -> write_in_flight = 2 }
  :: d_step {
       is_frozen && BUG == final_deadline_while_frozen ->
       has_final_deadline = true;
       final_deadline = MARGIN
     }
  od
}

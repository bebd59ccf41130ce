/* One holder incarnation, three voters, a leader and an abstract log.
 *
 * A message holds the ticks that remain of the lease that it asks for, counted from the renewal's
 * send time. It is delivered any number of times, or never. The revocation can come at any moment.
 */

#include "timers.inc"

mtype = { none, minority_of_grants, minority_of_reports, no_fence_margin, grant_after_revoke,
          grant_before_catch_up, no_assumed_lease, report_before_durable,
          catch_up_not_durable, deadline_from_acknowledgement, MODEL_BUGS };

#define LEASE 2
#define MARGIN (BUG == no_fence_margin -> 0 : 1)

byte granted[3];          /* Holder: the deadline that each voter's newest grant supports. */
byte deadline;            /* Watchdog. */
byte write_in_flight;     /* A write reaches the disk up to one tick after it was issued. */

byte expiry[3];           /* Voter: its last grant's expiry plus the fence margin. */
bool has_applied_revoke[3];
bool has_durable_revoke[3];
bool is_recovering[3];

bool is_revoked;
bool is_fenced;           /* The VMs may now run elsewhere. */
bool has_reported[3];     /* The voter reported an expiry, and that expiry has passed. */
bool has_final_deadline;  /* The watchdog reported its final deadline instead. */
byte final_deadline;      /* Includes the fence margin. */

#define REFUSES(voter) (has_applied_revoke[voter] && BUG != grant_after_revoke)
#define MAY_GRANT(voter) (!REFUSES(voter) && (!is_recovering[voter] || BUG == grant_before_catch_up))
#define HIGHEST_GRANT MAX(MAX(granted[0], granted[1]), granted[2])
#define REPORT_COUNT (has_reported[0] + has_reported[1] + has_reported[2])

inline extend_deadline() {
  deadline = MAX(deadline, (BUG == minority_of_grants -> HIGHEST_GRANT : MEDIAN(granted)))
}

inline advance_core_timers() {
  COUNT_DOWN(deadline);
  COUNT_DOWN(write_in_flight);
  COUNT_DOWN_ALL(granted);
  COUNT_DOWN_ALL(expiry);
  COUNT_DOWN(final_deadline)
}

inline restart_voter(voter, has_stale_disk) {
  is_recovering[voter] = is_recovering[voter] || has_stale_disk;
  has_durable_revoke[voter] = has_durable_revoke[voter] && !has_stale_disk;
  has_applied_revoke[voter] = has_durable_revoke[voter];
  expiry[voter] = (BUG == no_assumed_lease -> 0 : LEASE + MARGIN)
}

inline report_expiry(voter) {
  expiry[voter] == 0 &&
      (has_durable_revoke[voter] || (has_applied_revoke[voter] && BUG == report_before_durable)) ->
  has_reported[voter] = true
}

/* Voter 0 restarts any number of times; it can be the only voter in both majorities. */
active proctype Voters() {
  do
  :: d_step { has_applied_revoke[0] = is_revoked }
  :: d_step { has_durable_revoke[0] = has_applied_revoke[0] }
  :: d_step { restart_voter(0, false) }
  :: d_step { restart_voter(0, true) }
  :: d_step {  /* The catch-up. It must be durable before a later restart may skip recovery. */
       is_recovering[0] ->
       is_recovering[0] = false;
       has_applied_revoke[0] = is_revoked;
       has_durable_revoke[0] = is_revoked && BUG != catch_up_not_durable
     }
  :: d_step { has_applied_revoke[1] = is_revoked; has_durable_revoke[1] = is_revoked }
  :: d_step { has_applied_revoke[2] = is_revoked; has_durable_revoke[2] = is_revoked }
  :: d_step { report_expiry(0) }
  :: d_step { report_expiry(1) }
  :: d_step { report_expiry(2) }
  od
}

active proctype Leader() {
  is_revoked = true;
  d_step {
    REPORT_COUNT >= (BUG == minority_of_reports -> 1 : 2) ||
        (has_final_deadline && final_deadline == 0) ->
    is_fenced = true
  }
}

active proctype SingleWriter() {
  do
  :: assert(!is_fenced || (deadline == 0 && write_in_flight == 0))
  od
}

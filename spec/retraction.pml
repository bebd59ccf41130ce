/* A frozen host renews again while two voters, a majority, report it to the leader.
 *
 * A report or its retraction takes up to DELAY ticks, and so does the Revoke on its way back. The
 * leader can revoke at any time while it holds both reports.
 */

#include "timers.inc"

mtype = { none, grant_while_reporting, wait_covers_one_way, resume_is_reachable,
          revocation_after_retraction_is_reachable };

#define DELAY 2
#define GRANT_AGE (BUG == wait_covers_one_way -> DELAY : 2 * DELAY)
#define END_AGE (2 * DELAY + 2)
#define IS_REPORTING(voter) \
    (!has_retracted[voter] || BUG == grant_while_reporting || (age[voter] == END_AGE && is_send_only))
#define GRANTS(voter) (age[voter] >= GRANT_AGE && !(is_revoked && revoke_delay == 0))

bool is_send_only;     /* The grants do not reach the host. */
bool has_retracted[2];
byte age[2];           /* Of the retraction. */
bool has_report[2];    /* At the leader. */
byte lag[2];           /* Ticks for which has_report has differed from the voter's opinion. */
bool is_revoked, has_resumed;
byte revoke_delay;

inline advance_voter(voter) {
  age[voter] = MIN(age[voter] + has_retracted[voter], END_AGE);
  lag[voter] = (has_report[voter] == IS_REPORTING(voter) -> 0 : lag[voter] + 1);
  if :: lag[voter] == DELAY -> deliver_report(voter) :: else fi
}

inline deliver_report(voter) {
  has_report[voter] = IS_REPORTING(voter);
  lag[voter] = 0
}

active proctype Cluster() {
  if :: is_send_only = true :: skip fi;
  do
  :: d_step { advance_voter(0); advance_voter(1); COUNT_DOWN(revoke_delay) }
  :: d_step { deliver_report(0) }
  :: d_step { deliver_report(1) }
  :: d_step { has_retracted[0] = true }
  :: d_step { has_retracted[1] = true }
  :: d_step { has_report[0] && has_report[1] && !is_revoked -> is_revoked = true; revoke_delay = DELAY }
  :: d_step { GRANTS(0) && GRANTS(1) && !is_send_only -> has_resumed = true }
  :: assert(!(has_resumed && (is_revoked || BUG == resume_is_reachable)))
  :: assert(!(BUG == revocation_after_retraction_is_reachable && revoke_delay == DELAY &&
              age[0] == END_AGE && age[1] == END_AGE))
  od
}

/* The withdrawal of a start that has not begun (docs/internals/starts.md).
 *
 * Epoch 1 of one VM is committed for the slow host. Any leader, also a deposed one, may ask for it
 * at any time. The host's daemon may restart with commands still in its socket, and the host may be
 * cut off for any time. The watchdog handles the commands in any order, and any number of times.
 * The other host starts the next epoch without a drain time after a withdrawal.
 *
 * Properties: no two instances can write; a withdrawal stops no instance, and counts as no failure.
 */

mtype = { none, agent_confirms, epoch_not_barred, admitted_epoch_confirmed, stopped_epoch_confirmed,
          withdrawal_stops_instance, leader_assumes_withdrawal, cause_kept_by_agent,
          withdrawal_is_reachable, refusal_is_reachable };
mtype = { unknown, admitted, crashed, withdrawn, barred_without_cause };

/* The watchdog and the slow host's storage path. */
mtype epoch_1 = unknown;
bool is_running, has_write_in_flight, has_lease = true;

/* Commands that the watchdog may still read. */
bool has_launch_command, has_withdrawal_command;

/* The agent's memory. */
bool has_commanded, is_withdrawing;
mtype known_report = unknown;

/* The network. Requests and reports may arrive at any later time, under any leader. */
bool is_requested, is_partitioned;
bool has_withdrawal_report, has_failure_report;

/* The committed state, and the leader's memory. */
bool is_assigned = true; /* To the slow host, under epoch 1. */
bool has_leader_asked, has_successor;
byte failure_count;

#define IS_NEW (!has_commanded && known_report == unknown)

active proctype Cluster() {
  do
  /* The leader. */
  :: d_step { is_assigned -> is_requested = true; has_leader_asked = true }
  :: d_step { has_leader_asked = false } /* A new leader. */
  :: d_step { is_partitioned = !is_partitioned }
  :: d_step { is_assigned && has_withdrawal_report -> is_assigned = false }
  :: d_step { is_assigned && has_failure_report -> is_assigned = false; failure_count++ }
  :: d_step { BUG == leader_assumes_withdrawal && has_leader_asked -> is_assigned = false }
  /* The lease ends, and the fence follows once no write can land. */
  :: d_step { is_partitioned -> has_lease = false; is_running = false }
  :: d_step { !has_lease && !has_write_in_flight -> is_assigned = false }
  :: d_step {
       !is_assigned ->
       has_successor = true;
       assert(BUG != withdrawal_is_reachable || !has_withdrawal_report)
     }

  /* The agent. It may act on an outdated state. */
  :: d_step { IS_NEW && !is_withdrawing -> has_commanded = true; has_launch_command = true }
  :: d_step {
       is_requested && !is_partitioned && IS_NEW ->
       is_withdrawing = true;
       has_withdrawal_command = true;
       has_withdrawal_report = has_withdrawal_report || BUG == agent_confirms
     }
  :: d_step {
       epoch_1 != unknown ->
       known_report = (epoch_1 == barred_without_cause && is_withdrawing -> withdrawn : epoch_1)
     }
  :: d_step { !is_partitioned && known_report == withdrawn -> has_withdrawal_report = true }
  :: d_step { /* After the drain time. */
       !is_partitioned && !has_write_in_flight &&
           (known_report == crashed || known_report == barred_without_cause) ->
       has_failure_report = true
     }
  :: d_step { has_commanded = false; is_withdrawing = false; known_report = unknown } /* Restart. */

  /* The watchdog. */
  :: d_step {
       has_launch_command && has_lease &&
           (epoch_1 == unknown || (BUG == epoch_not_barred && epoch_1 == withdrawn)) ->
       epoch_1 = admitted;
       is_running = true
     }
  :: d_step {
       has_withdrawal_command ->
       if
       :: epoch_1 == unknown ->
          epoch_1 = (BUG == cause_kept_by_agent -> barred_without_cause : withdrawn)
       :: epoch_1 == admitted && BUG == admitted_epoch_confirmed -> epoch_1 = withdrawn
       :: epoch_1 == admitted && BUG == withdrawal_stops_instance -> is_running = false
       :: epoch_1 == crashed && BUG == stopped_epoch_confirmed -> epoch_1 = withdrawn
       :: else -> assert(BUG != refusal_is_reachable || epoch_1 != admitted)
       fi
     }

  /* The instance. */
  :: d_step { is_running -> has_write_in_flight = true }
  :: d_step { has_write_in_flight = false }
  :: d_step { is_running && epoch_1 == admitted -> is_running = false; epoch_1 = crashed }

  :: assert(!has_successor || !(is_running || has_write_in_flight))
  :: assert(epoch_1 != admitted || is_running || !has_lease)
  :: assert(failure_count == 0 || epoch_1 == crashed)
  od
}

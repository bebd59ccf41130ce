/* The watchdog device's share of the stop budget.
 *
 * Verifying a stop overlaps the device's last countdown. A keepalive is permitted only while it and
 * one more, which the watchdog's exit sends, end before the deadline. Every timer holds the ticks
 * that remain.
 */

mtype = { none, exit_not_counted, late_extension_accepted, lease_with_failing_device,
          stop_after_countdown_began_is_reachable };

#define LEASE 11
#define RESET_TIME 4   /* From a keepalive to the reset. */
#define STOP_BUDGET 1
#define RESET_LATENCY (BUG == exit_not_counted -> RESET_TIME : 2 * RESET_TIME)
#define COUNT_DOWN(timer) timer = (timer > 0 -> timer - 1 : 0)

byte deadline = LEASE, device_timer = RESET_TIME;
bool is_host_up = true, is_device_working = true;
bool is_watchdog_hung, has_watchdog_exited;
bool is_stopping, is_stop_verified;
bool has_written_after_deadline, has_reset_running_host, has_unfenced_lease, is_goal_reached;

#define IS_WATCHDOG_RUNNING (!is_watchdog_hung && !has_watchdog_exited)

inline send_keepalive() {
  if
  :: IS_WATCHDOG_RUNNING && (is_stop_verified || deadline >= RESET_LATENCY) -> device_timer = RESET_TIME
  :: else
  fi
}

active proctype Host() provided (is_host_up) {
  do
  :: d_step {
       COUNT_DOWN(deadline);
       COUNT_DOWN(device_timer);
       is_stopping = is_stopping || (IS_WATCHDOG_RUNNING && deadline <= RESET_TIME + STOP_BUDGET);
       is_host_up = device_timer > 0 || !is_device_working;
       has_reset_running_host = !is_host_up && IS_WATCHDOG_RUNNING && !is_stopping;
       has_written_after_deadline = is_host_up && is_device_working && deadline == 0 && !is_stop_verified;
       send_keepalive()
     }
  :: atomic {  /* An extension, after any delay in the network. */
       IS_WATCHDOG_RUNNING && !is_stopping && (is_device_working || BUG == lease_with_failing_device) ->
       byte remaining;
       select (remaining : 1 .. 11);
       if
       :: remaining > deadline && remaining > RESET_TIME + STOP_BUDGET &&
              (remaining >= RESET_LATENCY || BUG == late_extension_accepted) ->
          deadline = remaining;
          has_unfenced_lease = !is_device_working;
          send_keepalive()
       :: else
       fi;
       remaining = 0
     }
  :: d_step {
       IS_WATCHDOG_RUNNING && is_stopping ->
       is_stop_verified = true;
       is_goal_reached = BUG == stop_after_countdown_began_is_reachable && device_timer < RESET_TIME;
       send_keepalive()
     }
  :: d_step { is_device_working = false }
  :: d_step { is_watchdog_hung = true }
  :: d_step { !has_watchdog_exited -> has_watchdog_exited = true; device_timer = RESET_TIME }
  od
}

active proctype Monitor() {
  do
  :: atomic { has_written_after_deadline -> assert(!has_written_after_deadline) }
  :: atomic { has_reset_running_host -> assert(!has_reset_running_host) }
  :: atomic { has_unfenced_lease -> assert(!has_unfenced_lease) }
  :: atomic { is_goal_reached -> assert(!is_goal_reached) }
  od
}

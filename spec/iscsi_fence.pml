/* The fast fence on iSCSI as the only barrier. scsi.pml covers the time at which a host registers.
 *
 * The guests never stop. Session 0 is a committed path. Session 1 is a path that appears at any
 * moment, and that LIO admits without a registration; the host has committed its ISID as a spare.
 * Session 2 is registered under the host's key by another program, and is never committed.
 * The target may hold an accepted write for any time, except that the drain time ends it.
 * A fencer can be replaced, and a login can be refused, at any step.
 */

mtype = { none, sessions_not_compared, compared_after_preemption, reinstated_before_preemption,
          spare_not_reinstated, refused_login_counts, any_target_trusted, live_host_reinstated,
          early_start_is_reachable };

#define IS_ADMITTED (is_registered[0] || is_registered[2])
#define HAS_PENDING_WRITE (is_write_pending[0] || is_write_pending[1] || is_write_pending[2])

bool is_lio;                        /* A login completes only after the old session's commands. */
bool is_open[3], is_registered[3], is_write_pending[3];
bool is_revoked, is_attachment_closed;

bool is_compared, is_preempted, is_reinstated[2];  /* The current fencer. */
bool is_successor_running;
bool has_second_writer, has_fenced_healthy, is_goal_reached;

inline execute_write(session) {
  is_write_pending[session] -> is_write_pending[session] = false; has_second_writer = is_successor_running
}

inline log_in(session) {
  (is_preempted || (is_revoked && BUG == reinstated_before_preemption)) &&
      (is_revoked || BUG == live_host_reinstated) &&
      (!is_write_pending[session] || !is_lio || BUG == refused_login_counts) ->
  is_reinstated[session] = true;
  has_fenced_healthy = !is_revoked
}

active proctype Cluster() {
  if :: is_lio = true :: skip fi;
  d_step { is_open[0] = true; is_registered[0] = true }
  if :: d_step { is_open[2] = true; is_registered[2] = true } :: skip fi;
  do
  :: d_step { is_open[1] = true }
  :: d_step { IS_ADMITTED -> is_write_pending[0] = true }
  :: d_step { IS_ADMITTED && is_open[1] -> is_write_pending[1] = true }
  :: d_step { IS_ADMITTED && is_open[2] -> is_write_pending[2] = true }
  :: d_step { execute_write(0) }
  :: d_step { execute_write(1) }
  :: d_step { execute_write(2) }

  :: d_step { is_revoked = true }
  :: d_step { is_attachment_closed = true }  /* The host stays online, and uses its other units. */
  :: d_step {  /* READ FULL STATUS. */
       is_revoked && !is_preempted ->
       is_compared = BUG == sessions_not_compared ||
                     (!is_registered[2] && (is_registered[0] || BUG == compared_after_preemption))
     }
  :: d_step {
       is_revoked || is_attachment_closed ->
       is_registered[0] = false; is_registered[2] = false; is_preempted = true
     }
  :: d_step { log_in(0) }
  :: d_step { log_in(1) }
  :: d_step {  /* Another fencer. */
       is_compared = false; is_preempted = false; is_reinstated[0] = false; is_reinstated[1] = false
     }
  :: d_step { is_preempted && !HAS_PENDING_WRITE -> is_successor_running = true }  /* The drain time. */
  :: d_step {
       is_preempted && is_compared && (is_lio || BUG == any_target_trusted) && is_reinstated[0] &&
           (is_reinstated[1] || BUG == spare_not_reinstated) ->
       is_successor_running = true;
       is_goal_reached = BUG == early_start_is_reachable
     }
  od
}

active proctype Monitor() {
  do
  :: atomic { has_second_writer -> assert(!has_second_writer) }
  :: atomic { has_fenced_healthy -> assert(!has_fenced_healthy) }
  :: atomic { is_goal_reached -> assert(!is_goal_reached) }
  od
}

/* The fence on NFSv4, for a host that joins again with the same owner.
 *
 * EXCHANGE_ID adds a replacement of the host's client record, with a new client id. CREATE_SESSION
 * confirms a replacement that still exists, and frees the host's locks. A request that was sent can
 * execute at any later step, any number of times, and so can a report to the log.
 *
 * Property: no fence frees the lock of a guest whose incarnation is online.
 */

mtype = { none, fence_before_revoke, confirmation_without_commit, commit_after_join,
          commit_over_unspent_replacement, launch_ignores_replacement, timeout_counts_as_spent,
          client_id_reused, freed_lock_is_reachable, launch_after_late_confirmation_is_reachable };
mtype = { online, revoked, joined };

#define ID_COUNT 4
#define NO_ID 0

mtype host = online;
bool has_old_lock = true, has_new_lock;
byte last_id, unconfirmed_id, committed_id;
bool is_addition_sent, has_late_confirmation;
bool is_confirmation_sent[ID_COUNT], is_reported_spent[ID_COUNT];

bool has_hit_healthy_guest, is_goal_reached;

active proctype Host() {
  do
  :: d_step { host == online -> host = revoked }
  :: d_step { host == revoked -> host = joined; has_old_lock = false }
  :: d_step {
       host == joined && (committed_id == NO_ID || BUG == launch_ignores_replacement) ->
       has_new_lock = true;
       is_goal_reached = BUG == launch_after_late_confirmation_is_reachable && has_late_confirmation
     }
  :: d_step { unconfirmed_id = NO_ID }  /* Its kernel's own EXCHANGE_ID, or the server's lease. */
  od
}

active proctype Addition() {
  do
  :: d_step { host == revoked || BUG == fence_before_revoke -> is_addition_sent = true }
  :: d_step { is_addition_sent && last_id < ID_COUNT - 1 -> last_id++; unconfirmed_id = last_id }
  :: d_step { is_addition_sent && BUG == client_id_reused -> unconfirmed_id = last_id }
  od
}

/* The fencers, the log and the server, as far as they concern one client id. */
proctype Replacement(byte id) {
  do
  :: d_step {
       id <= last_id && (committed_id == NO_ID || BUG == commit_over_unspent_replacement) &&
           (host != joined || BUG == commit_after_join) ->
       committed_id = id
     }
  :: d_step {
       committed_id == id || (id <= last_id && BUG == confirmation_without_commit) ->
       is_confirmation_sent[id] = true
     }
  :: d_step {
       is_confirmation_sent[id] && unconfirmed_id == id ->
       unconfirmed_id = NO_ID;
       has_hit_healthy_guest = has_hit_healthy_guest || has_new_lock || host == online;
       has_late_confirmation = host == joined;
       is_goal_reached = BUG == freed_lock_is_reachable && has_old_lock;
       has_old_lock = false
     }
  :: d_step {
       is_confirmation_sent[id] && (unconfirmed_id != id || BUG == timeout_counts_as_spent) ->
       is_reported_spent[id] = true
     }
  :: d_step { is_reported_spent[id] && committed_id == id -> committed_id = NO_ID }
  od
}

init {
  atomic { run Replacement(1); run Replacement(2); run Replacement(3) }
  do
  :: atomic { has_hit_healthy_guest -> assert(!has_hit_healthy_guest) }
  :: atomic { is_goal_reached -> assert(!is_goal_reached) }
  od
}

/* The short lease together with a voter change, disarming, restarts and `host confirm-off`.
 *
 * One host has two incarnations with two generations each, and one slot for each incarnation. A
 * proposal or slot request that was sent can execute at any later step, any number of times, which
 * covers a restarted daemon, a deposed leader, and a Disable that overtakes its Enable. The voters
 * change once, from 0 1 2 to 1 2 3; membership.pml shows that a host cannot renew with a superseded
 * configuration. One tick is the short lease and the fence margin. The leader may mark at any time,
 * which covers every delay and hold.
 *
 * Property: at and after a fence, the incarnation cannot write.
 */

mtype = { none, earlier_configuration_ignored, restart_forgets_grant, early_fence_while_disarmed,
          overtaking_disable_not_recorded, enable_ignores_incarnation, disable_of_previous_incarnation,
          create_before_disable, confirm_off_skips_mark, confirm_off_skips_deadline,
          early_fence_after_change_is_reachable, early_fence_after_arm_is_reachable,
          early_fence_after_join_is_reachable };

#define SHORT_LEASE 1
#define LONG_LEASE 2
#define GENERATION_COUNT 2
#define BIT(index) (1 << (index))
#define INCREMENT(age) age = (age < LONG_LEASE -> age + 1 : age)

/* Slot values. */
#define MISSING 255
#define ALIVE(generation) (2 * (generation) - 1)
#define MARKED(generation) (2 * (generation))
#define IS_OPEN(generation) (slot_value < ALIVE(generation))

/* The voters. A majority of either configuration is two of voters 1 and 2 and a third one. */
byte grant_age[4] = LONG_LEASE;
bool has_changed_voters;
byte change_age;
#define OUTER_VOTER (has_changed_voters -> 3 : 0)
#define HAS_EXPIRED(outer_voter, length) \
    ((grant_age[outer_voter] >= length) + (grant_age[1] >= length) + (grant_age[2] >= length) >= 2)
#define IS_PROVEN(length) \
    (HAS_EXPIRED(OUTER_VOTER, length) && (!has_changed_voters || change_age >= length || \
         HAS_EXPIRED(0, length) || BUG == earlier_configuration_ignored))

/* The log. */
bool has_joined_again;
byte recorded_generation, disabled_through;
bool is_enabled, is_revoked, is_marked, is_fenced;
bool is_cluster_disarmed, was_disarmed, may_be_disarmed, is_confirmed_off;

/* Requests and proposals of the current incarnation, with one bit for each generation. */
byte alive_requests, mark_requests, enable_proposals, disable_proposals, revoke_proposals;
bool has_earlier_enable, has_earlier_disable;  /* Of generation 1 of the previous incarnation. */
byte slot_value = MISSING;

/* The watchdog. */
byte host_generation;
byte lease_age = LONG_LEASE;
bool is_lease_short, is_host_disarmed, has_stopped;

bool has_second_writer, is_goal_reached;

#define HAS_LEASE (lease_age < (is_lease_short -> SHORT_LEASE : LONG_LEASE))
#define CAN_WRITE (!has_stopped && (is_host_disarmed || HAS_LEASE))

inline renew_lease(first_voter, second_voter) {
  !is_revoked && !has_stopped ->
  grant_age[first_voter] = 0;
  grant_age[second_voter] = 0;
  lease_age = 0
}

active proctype Voters() {
  do
  :: d_step { renew_lease(1, 2) }
  :: d_step { renew_lease(OUTER_VOTER, 1) }
  :: d_step { !has_changed_voters -> has_changed_voters = true; change_age = 0 }
  :: d_step { grant_age[1] = (BUG == restart_forgets_grant -> LONG_LEASE : 0) }  /* A restart. */
  :: d_step {
       INCREMENT(grant_age[0]); INCREMENT(grant_age[1]); INCREMENT(grant_age[2]);
       INCREMENT(grant_age[3]); INCREMENT(lease_age);
       change_age = (has_changed_voters && change_age < LONG_LEASE -> change_age + 1 : change_age)
     }
  od
}

active [GENERATION_COUNT] proctype SlotAndLog() {
#define GENERATION _pid
#define IS_SENT(requests) ((requests & BIT(GENERATION)) != 0)
#define IS_ENABLED (is_enabled && recorded_generation == GENERATION)
  do
  :: d_step { IS_SENT(alive_requests) && IS_OPEN(GENERATION) -> slot_value = ALIVE(GENERATION) }
  :: d_step { IS_ENABLED -> mark_requests = mark_requests | BIT(GENERATION) }
  :: d_step { IS_SENT(mark_requests) && IS_OPEN(GENERATION) -> slot_value = MARKED(GENERATION) }
  :: d_step {
       slot_value == MARKED(GENERATION) || (IS_ENABLED && is_confirmed_off && BUG == confirm_off_skips_mark) ->
       revoke_proposals = revoke_proposals | BIT(GENERATION)
     }
  :: d_step {
       (IS_SENT(enable_proposals) || (has_earlier_enable && GENERATION == 1)) && !is_revoked &&
           GENERATION > recorded_generation ->
       recorded_generation = GENERATION;
       is_enabled = true
     }
  :: d_step {
       IS_SENT(disable_proposals) && !is_revoked && GENERATION >= recorded_generation ->
       recorded_generation = (BUG == overtaking_disable_not_recorded -> recorded_generation : GENERATION);
       disabled_through = GENERATION;
       is_enabled = false
     }
  :: d_step {
       IS_SENT(revoke_proposals) && IS_ENABLED && !is_cluster_disarmed ->  /* Also after a plain Revoke. */
       is_revoked = true;
       is_marked = true
     }
  od
}

active proctype Leader() {
  do
  :: d_step { !is_cluster_disarmed -> is_revoked = true }
  :: d_step {
       is_marked && (!may_be_disarmed || BUG == early_fence_while_disarmed) &&
           (IS_PROVEN(SHORT_LEASE) || (is_confirmed_off && BUG == confirm_off_skips_deadline)) ->
       is_goal_reached = !is_fenced && lease_age < LONG_LEASE &&
           ((BUG == early_fence_after_change_is_reachable && has_changed_voters && change_age < LONG_LEASE) ||
            (BUG == early_fence_after_arm_is_reachable && was_disarmed) ||
            (BUG == early_fence_after_join_is_reachable && has_joined_again));
       is_fenced = true
     }
  :: d_step { is_revoked && !may_be_disarmed && IS_PROVEN(LONG_LEASE) -> is_fenced = true }
  :: d_step {  /* A host that learns of this has applied an earlier Revoke, and stops. */
       !was_disarmed && !is_revoked -> is_cluster_disarmed = true; was_disarmed = true; may_be_disarmed = true
     }
  :: d_step { is_cluster_disarmed = false }
  :: d_step {  /* The operator may be wrong, except about a host that may be disarmed. */
       has_stopped || !may_be_disarmed ->
       is_confirmed_off = BUG == confirm_off_skips_mark || BUG == confirm_off_skips_deadline;
       may_be_disarmed = is_cluster_disarmed
     }
  :: d_step {  /* A restarted watchdog joins. */
       is_fenced && has_stopped && !has_joined_again && !is_cluster_disarmed ->
       has_joined_again = true;
       has_earlier_enable = BUG == enable_ignores_incarnation && enable_proposals != 0;
       has_earlier_disable = BUG == disable_of_previous_incarnation && disabled_through > 0;
       recorded_generation = 0; disabled_through = 0; host_generation = 0;
       is_enabled = false; is_revoked = false; is_marked = false; is_fenced = false; is_confirmed_off = false;
       alive_requests = 0; mark_requests = 0; enable_proposals = 0; disable_proposals = 0; revoke_proposals = 0;
       slot_value = MISSING; lease_age = LONG_LEASE;
       is_lease_short = false; is_host_disarmed = false; has_stopped = false
     }
  od
}

active proctype Host() {
  do
  :: d_step { slot_value = MISSING }  /* The storage loses it, or the datastore's location changes. */
  :: d_step {
       slot_value == MISSING && !is_lease_short &&
           (disabled_through >= host_generation || BUG == create_before_disable) ->
       slot_value = 0
     }
  :: d_step {
       !has_stopped && !is_lease_short && host_generation < GENERATION_COUNT && lease_age < SHORT_LEASE ->
       host_generation++;
       is_lease_short = true;
       alive_requests = alive_requests | BIT(host_generation);
       enable_proposals = enable_proposals | BIT(host_generation);
       disable_proposals = disable_proposals | BIT(host_generation)
     }
  :: d_step {
       is_lease_short &&
           (slot_value == ALIVE(host_generation) || disabled_through >= host_generation || has_earlier_disable) ->
       is_lease_short = false
     }
  :: d_step { may_be_disarmed -> is_host_disarmed = true }
  :: d_step {  /* It acknowledges the arming. */
       !is_cluster_disarmed && may_be_disarmed && !has_stopped -> is_host_disarmed = false; may_be_disarmed = false
     }
  :: d_step { has_stopped = true }
  od
}

active proctype Monitor() {
  do
  :: atomic { is_fenced && CAN_WRITE -> has_second_writer = true; assert(!has_second_writer) }
  :: atomic { is_goal_reached -> assert(!is_goal_reached) }
  od
}

/*
 * The grant record of one voter, across restarts, downgrades, reboots and the loss of its tmpfs.
 *
 * The voter is the only one in both the holder's majority and the leader's. So a fence is safe if
 * the voter never reports an expiry while one of its grants is valid, and grants nothing afterwards.
 *
 * Every timer holds the ticks that remain. An age holds the elapsed ticks, up to LONG_LEASE.
 * The lease can grow from SHORT_LEASE to LONG_LEASE, and a restart can lose that entry until the
 * voter applies the log again.
 */

mtype = { none, send_before_record, unrecorded_grant_counts,
          missing_record_means_no_grant, first_daemon_by_empty_tmpfs, inherited_bound_not_recorded,
          inherited_expiry_recorded, record_trusted_without_feature, record_of_previous_boot,
          record_on_slewed_clock, grant_before_state_is_read, suspicion_not_recorded,
          restart_assumes_grant, report_after_restart_is_reachable, downgrade_is_reachable };

#define SHORT_LEASE 2
#define LONG_LEASE 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define COUNT_DOWN(timer) timer = MAX(timer, 1) - 1
#define COUNT_UP(age) age = MIN(age + 1, LONG_LEASE)

#define STOPPED 0
#define OLD_DAEMON 1 /* Version 0.4.0: neither reads nor writes the record. */
#define NEW_DAEMON 2

/* The truth. */
byte valid_grant;             /* The holder may rely on this voter for this long. */
byte renewal_age = LONG_LEASE; /* Since a daemon of this host last granted a renewal. */
byte kernel_age;
bool has_reported;

/* The log. */
bool is_lease_long;
bool has_stored_revoke;
bool has_stored_feature;      /* Committed. feature_version.pml: the old daemon cannot catch up. */

/* The record. */
bool has_record;
bool is_record_complete;      /* Written under has_stored_feature. */
bool is_record_of_this_boot;
byte recorded_expiry;
byte recorded_usable_time;    /* Until the voter suspects the holder. */
byte recorded_gap_age;        /* Since the last time at which a grant may be unrecorded. */

/* The daemon. */
byte daemon = STOPPED;
bool has_read_state;
bool knows_long_lease;
byte expiry;
byte usable_time;
byte gap_age;
byte unsent_grant;
byte unrecorded_grant;
bool has_adopted_record;

#define KNOWN_LEASE (knows_long_lease -> LONG_LEASE : SHORT_LEASE)
#define MAY_GRANT \
  (daemon != STOPPED && (has_read_state -> !has_stored_revoke : BUG == grant_before_state_is_read))
#define BOUND_HAS_PASSED (expiry == 0 && gap_age >= KNOWN_LEASE)
#define MAY_REPORT (has_read_state && has_stored_revoke && knows_long_lease == is_lease_long)

inline stop_daemon() {
  daemon = STOPPED; has_read_state = false; knows_long_lease = false; has_adopted_record = false;
  expiry = 0; usable_time = 0; gap_age = 0; unsent_grant = 0; unrecorded_grant = 0
}

inline erase_record() {
  has_record = false; is_record_complete = false; is_record_of_this_boot = false;
  recorded_expiry = 0; recorded_usable_time = 0; recorded_gap_age = 0
}

inline start_new_daemon() {
  daemon = NEW_DAEMON;
  has_adopted_record = has_record && (is_record_of_this_boot || BUG == record_of_previous_boot) &&
                       (is_record_complete || BUG == record_trusted_without_feature);
  if
  :: has_adopted_record ->
     expiry = recorded_expiry;
     gap_age = (BUG == restart_assumes_grant -> 0 : recorded_gap_age);
     usable_time = (BUG == suspicion_not_recorded -> SHORT_LEASE : recorded_usable_time)
  :: else ->
     gap_age = (has_record -> 0 : (BUG == missing_record_means_no_grant -> LONG_LEASE :
                                   (BUG == first_daemon_by_empty_tmpfs -> kernel_age : 0)));
     usable_time = SHORT_LEASE;
     has_record = true;
     is_record_of_this_boot = true;
     is_record_complete = has_stored_feature;
     recorded_usable_time = usable_time;
     recorded_expiry = (BUG == inherited_expiry_recorded -> SHORT_LEASE : 0);
     recorded_gap_age = (BUG == inherited_bound_not_recorded || BUG == inherited_expiry_recorded ->
                         LONG_LEASE : gap_age)
  fi;
  printf("the new daemon starts; has_adopted_record=%d\n", has_adopted_record)
}

inline record_grant(length) {
  recorded_expiry = (has_record -> MAX(recorded_expiry, length) : 0);
  recorded_usable_time = (has_record -> SHORT_LEASE : 0)
}

inline accept_renewal() {
  expiry = MAX(expiry, KNOWN_LEASE);
  usable_time = SHORT_LEASE;
  renewal_age = 0;
  unsent_grant = KNOWN_LEASE
}

active proctype run_host() {
  do
  :: d_step {
       COUNT_DOWN(valid_grant); COUNT_DOWN(expiry); COUNT_DOWN(usable_time);
       COUNT_DOWN(unsent_grant); COUNT_DOWN(unrecorded_grant);
       COUNT_DOWN(recorded_expiry); COUNT_DOWN(recorded_usable_time);
       COUNT_UP(renewal_age); COUNT_UP(kernel_age);
       gap_age = (daemon == STOPPED -> 0 : MIN(gap_age + 1, LONG_LEASE));
       recorded_gap_age = (has_record -> MIN(recorded_gap_age + 1, LONG_LEASE) : 0);
       printf("tick\n")
     }
  :: d_step { /* NTP speeds up CLOCK_BOOTTIME and CLOCK_MONOTONIC, but not CLOCK_MONOTONIC_RAW. */
       BUG == record_on_slewed_clock ->
       COUNT_DOWN(recorded_expiry);
       printf("the record's clock gains a tick\n")
     }

  :: d_step { daemon == STOPPED -> start_new_daemon() }
  :: d_step {
       daemon == STOPPED && !has_stored_feature ->
       assert(BUG != downgrade_is_reachable || !has_record);
       daemon = OLD_DAEMON;
       has_read_state = true;
       printf("the old daemon starts\n")
     }
  :: d_step { daemon != STOPPED -> has_read_state = true }
  :: d_step { daemon != STOPPED -> stop_daemon(); printf("the daemon is killed\n") }
  :: d_step { /* Also a container that restarts on a running kernel. */
       erase_record();
       printf("the record is deleted\n")
     }
  :: d_step { stop_daemon(); erase_record(); kernel_age = 0; printf("the host reboots\n") }
  :: d_step { /* The runtime directory is on a disk, and loses its unsynchronized writes. */
       stop_daemon();
       is_record_of_this_boot = false;
       recorded_expiry = 0;
       kernel_age = 0;
       printf("the host reboots and keeps an old record\n")
     }

  :: d_step { !has_stored_revoke -> is_lease_long = true }
  :: d_step { has_read_state -> knows_long_lease = is_lease_long }
  :: d_step { has_read_state -> has_stored_revoke = true; printf("Revoke is stored\n") }
  :: d_step {
       daemon == NEW_DAEMON && has_read_state ->
       has_stored_feature = true;
       is_record_complete = has_record;
       printf("the feature version is committed and stored\n")
     }

  :: d_step {
       MAY_GRANT ->
       accept_renewal();
       if
       :: daemon == OLD_DAEMON
       :: daemon == NEW_DAEMON && BUG == send_before_record -> unrecorded_grant = KNOWN_LEASE
       :: else -> record_grant(KNOWN_LEASE)
       fi;
       printf("a renewal is accepted for %d ticks\n", unsent_grant)
     }
  :: d_step { unrecorded_grant > 0 -> record_grant(unrecorded_grant); unrecorded_grant = 0 }
  :: d_step { /* The host counts its own grant without sending it, or the record's write fails. */
       MAY_GRANT && BUG == unrecorded_grant_counts ->
       accept_renewal();
       printf("a renewal is accepted without a record\n")
     }
  :: d_step {
       unsent_grant > 0 ->
       valid_grant = MAX(valid_grant, unsent_grant);
       unsent_grant = 0;
       printf("the grant is sent or counted\n")
     }

  :: d_step {
       MAY_REPORT && BOUND_HAS_PASSED ->
       assert(BUG != report_after_restart_is_reachable || !has_adopted_record);
       has_reported = true;
       printf("the voter reports that its grants have expired\n")
     }

  :: assert(!has_reported || valid_grant == 0)
  :: d_step { /* Progress: a restart postpones neither the suspicion nor the report. */
       (BUG == none || BUG == suspicion_not_recorded || BUG == restart_assumes_grant) &&
           has_adopted_record && recorded_gap_age == LONG_LEASE && renewal_age == LONG_LEASE ->
       assert(usable_time == 0 && BOUND_HAS_PASSED)
     }
  od
}

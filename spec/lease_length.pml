/* One change of the lease length, in either direction, with voters that restart meanwhile. */

#include "timers.inc"

mtype = { none, granted_length_ignored, own_length_ignored, assumed_lease_has_current_length,
          old_length_grants_kept, assumed_lease_not_extended };

#define SHORT 1
#define LONG 3

/* How much a host knows of the change. */
#define UNKNOWN 0
#define APPENDED 1
#define COMMITTED 2

byte old_length;
byte new_length;
bool is_committed;
byte old_length_retention;  /* Restarted voters still assume the old length while it is positive. */

byte voter_knowledge[3];
byte expiry[3];
bool has_reported[3];       /* It refuses the holder, and its reported expiry has passed. */
bool needs_first_disk;      /* The commit counted voter 0, so its disk has the entry. */
bool has_lost_change;       /* Voter 0 knew the commit, but restarted without the entry. */
byte assumed_long_expiry;   /* Of a LONG lease from that restart. */
byte holder_knowledge;
byte granted[3];
byte deadline;

#define LENGTH(knowledge) (knowledge == COMMITTED -> new_length : old_length)
#define HOLDER_LENGTH \
  (holder_knowledge == APPENDED -> MIN(old_length, new_length) : LENGTH(holder_knowledge))
#define COUNTED_LENGTH(voter) MIN( \
  (BUG == granted_length_ignored -> LONG : LENGTH(voter_knowledge[voter])), \
  (BUG == own_length_ignored -> LONG : HOLDER_LENGTH))
#define RETAINED_LENGTH \
  (old_length_retention > 0 && BUG != assumed_lease_has_current_length -> old_length : 0)
#define HAS_MAJORITY(values) ((values[0] > 0) + (values[1] > 0) + (values[2] > 0) >= 2)

inline learn_change(knowledge) {
  knowledge == UNKNOWN || (knowledge == APPENDED && is_committed) -> knowledge++
}

proctype Voter(byte voter) {
  do
  :: d_step {
       learn_change(voter_knowledge[voter]);
       expiry[voter] = MAX(expiry[voter],
                           (voter == 0 && BUG != assumed_lease_not_extended -> assumed_long_expiry : 0))
     }
  :: d_step {
       !has_reported[voter] ->
       expiry[voter] = MAX(expiry[voter], LENGTH(voter_knowledge[voter]));
       if
       :: voter_knowledge[voter] == UNKNOWN || holder_knowledge != UNKNOWN ->
          granted[voter] = MAX(granted[voter], COUNTED_LENGTH(voter))
       :: else  /* The grant names a configuration that the holder does not know. */
       fi
     }
  :: d_step {  /* A restart and the catch-up. */
       voter_knowledge[voter] = (is_committed -> COMMITTED : voter_knowledge[voter]);
       expiry[voter] = MAX(LENGTH(voter_knowledge[voter]), RETAINED_LENGTH)
     }
  :: d_step {  /* A restart of only the daemon, whose disk lacks the change. */
       voter == 0 && !needs_first_disk ->
       has_lost_change = has_lost_change || voter_knowledge[0] == COMMITTED;
       voter_knowledge[0] = UNKNOWN;
       expiry[0] = old_length;
       assumed_long_expiry = (new_length == LONG -> LONG : 0)
     }
  :: d_step {  /* The revocation follows any change under which this voter granted. */
       expiry[voter] == 0 && (voter != 0 || !has_lost_change || voter_knowledge[0] == COMMITTED) ->
       has_reported[voter] = true
     }
  od
}

init {
  atomic {
    if
    :: old_length = SHORT; new_length = LONG
    :: old_length = LONG; new_length = SHORT
    fi;
    run Voter(0); run Voter(1); run Voter(2)
  };
  do
  :: d_step {
       learn_change(holder_knowledge);
       if
       :: holder_knowledge == APPENDED && new_length < old_length && BUG != old_length_grants_kept ->
          granted[0] = 0; granted[1] = 0; granted[2] = 0
       :: else
       fi
     }
  :: d_step { deadline = MAX(deadline, MEDIAN(granted)) }
  :: d_step {
       !is_committed && HAS_MAJORITY(voter_knowledge) ->
       is_committed = true;
       needs_first_disk = voter_knowledge[1] == UNKNOWN || voter_knowledge[2] == UNKNOWN;
       old_length_retention = old_length
     }
  :: d_step {
       COUNT_DOWN(old_length_retention);
       COUNT_DOWN(assumed_long_expiry);
       COUNT_DOWN(deadline);
       COUNT_DOWN_ALL(expiry);
       COUNT_DOWN_ALL(granted)
     }
  :: assert(!(HAS_MAJORITY(has_reported) && deadline > 0))
  od
}

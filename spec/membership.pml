/* Changes of the voter set under a running lease. One tick is one lease plus the fence margin.
 *
 * The configurations, in the order in which they are proposed:
 *
 *   id  generation  voters
 *   1   1           0 1 2
 *   2   2           0 1 2 3
 *   3   3           0 1 2      appended, never committed, and overwritten by 4
 *   4   3             1 2 3
 *   5   4               2 3
 */

mtype = { none, configuration_ignored, earlier_configurations_ignored, uncommitted_majority_alone,
          revoked_holder_renews };

#define OVERWRITTEN 3
#define BIT(index) (1 << (index))
#define GENERATION(id) (id > OVERWRITTEN -> id - 1 : id)
#define VOTERS(id) (id == 2 -> 15 : (id == 4 -> 14 : (id == 5 -> 12 : 7)))
#define SIZE(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1))
#define IS_MAJORITY(set, id) (2 * SIZE((set) & VOTERS(id)) > SIZE(VOTERS(id)))

byte proposed = 1;
byte committed = 1;
byte recently_committed;  /* Bitmap of the ids that were committed less than one lease ago. */
byte appended[4] = 1;     /* Each voter's latest configuration. */

byte holder_committed = 1;
byte holder_latest = 1;
byte grant[4];            /* The id that each voter's unexpired grant names, or 0. */
bool has_lease;

byte committed_at_revoke; /* 0 until the revocation is committed. */
byte reporters;           /* The voters of the fence proof; not empty once the holder is fenced. */

#define IS_COUNTABLE(voter) (grant[voter] != 0 && (BUG == configuration_ignored || \
  GENERATION(grant[voter]) <= GENERATION(holder_committed) || grant[voter] == holder_latest))
#define COUNTABLE_VOTERS \
  (IS_COUNTABLE(0) | IS_COUNTABLE(1) << 1 | IS_COUNTABLE(2) << 2 | IS_COUNTABLE(3) << 3)
#define EXPIRED_VOTERS \
  ((grant[0] == 0) | (grant[1] == 0) << 1 | (grant[2] == 0) << 2 | (grant[3] == 0) << 3)
#define IS_COVERED(id) (!(recently_committed & BIT(id)) || IS_MAJORITY(EXPIRED_VOTERS, id) || \
  BUG == earlier_configurations_ignored)
/* A host that knows a later configuration to be committed has applied the revocation. */
#define HOLDER_KNOWS_REVOKE (committed_at_revoke != 0 && holder_committed > committed_at_revoke)

inline grant_lease(voter) {
  !(reporters & BIT(voter)) -> grant[voter] = appended[voter]
}

inline append_if_member(voter, set) {
  appended[voter] = (set & BIT(voter) -> proposed : appended[voter])
}

active proctype Log() {
  byte set;
  do
  :: d_step { (proposed == committed && proposed < 5) || proposed == OVERWRITTEN -> proposed++ }
  :: atomic {
       proposed > committed ->
       select (set : 1 .. 15);
       d_step {
         if
         :: IS_MAJORITY(set, proposed) && (set & VOTERS(proposed)) == set ->
            append_if_member(0, set); append_if_member(1, set);
            append_if_member(2, set); append_if_member(3, set);
            if
            :: proposed != OVERWRITTEN ->
               committed = proposed;
               recently_committed = recently_committed | BIT(committed)
            :: else
            fi
         :: else
         fi;
         set = 0
       }
     }
  od
}

active proctype Holder() {
  byte countable;
  do
  :: d_step { holder_committed = committed; holder_latest = proposed }
  :: d_step { grant_lease(0) }
  :: d_step { grant_lease(1) }
  :: d_step { grant_lease(2) }
  :: d_step { grant_lease(3) }
  :: d_step {
       (!HOLDER_KNOWS_REVOKE || BUG == revoked_holder_renews) ->
       countable = COUNTABLE_VOTERS;
       has_lease = has_lease || (IS_MAJORITY(countable, holder_latest) &&
           (IS_MAJORITY(countable, holder_committed) || BUG == uncommitted_majority_alone));
       countable = 0
     }
  :: d_step {  /* One tick. */
       has_lease = false;
       recently_committed = 0;
       grant[0] = 0; grant[1] = 0; grant[2] = 0; grant[3] = 0
     }
  od
}

/* The revocation comes as late as possible: an earlier one only removes grants. */
active proctype Leader() {
  d_step {
    IS_MAJORITY(EXPIRED_VOTERS, committed) && IS_COVERED(2) && IS_COVERED(4) ->
    committed_at_revoke = committed;
    reporters = EXPIRED_VOTERS
  }
}

active proctype SingleWriter() {
  do
  :: assert(reporters == 0 || !has_lease)
  od
}

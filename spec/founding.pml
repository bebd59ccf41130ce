/*
 * The first election of a cluster. Any host can be installed again from its founding state, which
 * no daemon can detect, as long as one disk keeps the committed entry.
 *
 * Property: once an entry is committed, no host that was installed again wins an election.
 */

mtype = { none, cold_quorum_founds, grants_outlive_reinstallation, founding_is_reachable };

#define VOTER_COUNT 4
#define COLD_QUORUM 3
#define ALL_VOTERS ((1 << VOTER_COUNT) - 1)
#define COUNT(set) ((set & 1) + (set >> 1 & 1) + (set >> 2 & 1) + (set >> 3 & 1))
#define SELF (1 << _pid)

byte entry_holders;       /* A bit for each voter whose disk has the first leader's entry. */
byte reinstalled_voters;
byte grants[VOTER_COUNT]; /* The voters that granted a pre-vote to this one since its start. */
bool has_leader, is_committed;

/* Only a voter without the entry grants a pre-vote to a founding state. */
#define RECEIVE_GRANT(voter) \
  :: d_step { !(entry_holders & (SELF | 1 << voter)) -> grants[_pid] = grants[_pid] | 1 << voter }

active [VOTER_COUNT] proctype run_voter() {
  do
  RECEIVE_GRANT(0) RECEIVE_GRANT(1) RECEIVE_GRANT(2) RECEIVE_GRANT(3)
  /* A voter that has run since before the commit is no stale disk; reboot.pml covers its election. */
  :: d_step {
       !(entry_holders & SELF) &&
           (BUG == cold_quorum_founds -> COUNT(grants[_pid]) >= COLD_QUORUM
                                       : grants[_pid] == ALL_VOTERS) ->
       assert(!is_committed || !(reinstalled_voters & SELF));
       assert(BUG != founding_is_reachable);
       has_leader = true
     }
  :: d_step { has_leader && !is_committed -> entry_holders = entry_holders | SELF }
  :: d_step { COUNT(entry_holders) >= COLD_QUORUM -> is_committed = true }
  :: d_step {
       is_committed && (entry_holders & ~SELF) ->
       entry_holders = entry_holders & ~SELF;
       reinstalled_voters = reinstalled_voters | SELF;
       grants[_pid] = (BUG == grants_outlive_reinstallation -> grants[_pid] : 0)
     }
  od
}

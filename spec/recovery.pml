/*
 * Recovery of restarted voters, and the cold start (docs/internals/replication.md).
 *
 * Five voters, the fewest at which a forgotten vote matters. Voter 0 leads term 1, and voters 1 and
 * 2 may become candidates of term 2. Once, voter 2 restarts with a stale or an empty disk; any
 * subset of the voters 1, 3 and 4 restarts at the same time with intact disks.
 *
 * A log is the number of its entries of term 1. A vote or an acknowledgement is recorded when it is
 * sent, and acted on at any later time, which covers every delay of a response.
 *
 * Properties: term 2 has at most one leader, whose log contains every entry that term 1 commits.
 */

mtype = { none, no_recovery, no_barrier, barrier_of_previous_boot, barrier_not_committed,
          barrier_not_stored, cold_start_with_majority, recovery_is_reachable,
          cold_start_is_reachable };

#define VOTER_COUNT 5
#define MAJORITY 3
#define COLD_QUORUM (BUG == cold_start_with_majority -> MAJORITY : 4)
#define MAX_LOG_LENGTH 2
#define LEADER 0
#define RESTORED 2
#define NO_INDEX 255

#define INCOMPLETE 0
#define UNVERIFIED 1
#define VERIFIED 2

byte trust[VOTER_COUNT] = VERIFIED;
byte log_length[VOTER_COUNT];
bool has_voted[VOTER_COUNT]; /* In term 2; such a voter refuses the leader of term 1. */
bool has_restarted;

/* The leader's view. */
byte acknowledged_index[VOTER_COUNT];
byte acknowledged_trust[VOTER_COUNT] = VERIFIED;
byte barrier_index[VOTER_COUNT] = NO_INDEX;
byte commit_index;

/* Each candidate's ballot. */
bool is_candidate[3];
byte verified_votes[3];
byte usable_votes[3];
byte elected_log_length = NO_INDEX;

#define HOLDS(voter, index, level) \
  (acknowledged_index[voter] >= index && acknowledged_trust[voter] >= level)
#define COUNT_HOLDERS(index, level) \
  (1 + HOLDS(1, index, level) + HOLDS(2, index, level) + HOLDS(3, index, level) + \
   HOLDS(4, index, level))

inline count_vote(candidate, voter) {
  has_voted[voter] = true;
  verified_votes[candidate] = verified_votes[candidate] + (trust[voter] == VERIFIED);
  usable_votes[candidate] = usable_votes[candidate] + (trust[voter] != INCOMPLETE)
}

inline discard_ballot(candidate) {
  is_candidate[candidate] = false;
  verified_votes[candidate] = 0;
  usable_votes[candidate] = 0
}

inline run_candidate(candidate) {
  if
  :: d_step {
       !has_voted[candidate] && trust[candidate] != INCOMPLETE ->
       is_candidate[candidate] = true;
       count_vote(candidate, candidate)
     }
  :: d_step {
       verified_votes[candidate] >= MAJORITY || usable_votes[candidate] >= COLD_QUORUM ->
       assert(elected_log_length == NO_INDEX);
       assert(log_length[candidate] >= commit_index);
       assert(BUG != cold_start_is_reachable || verified_votes[candidate] >= MAJORITY);
       elected_log_length = log_length[candidate];
       discard_ballot(candidate)
     }
  fi
}

inline grant_vote(candidate, voter) {
  d_step {
    is_candidate[candidate] && !has_voted[voter] && log_length[candidate] >= log_length[voter] ->
    count_vote(candidate, voter)
  }
}

inline run_follower(voter) {
  if
  :: grant_vote(1, voter)
  :: grant_vote(2, voter)
  :: d_step { /* Stores the next entry, if there is one, and acknowledges. */
       !has_voted[voter] ->
       log_length[voter] = log_length[voter] + (log_length[voter] < log_length[LEADER]);
       acknowledged_index[voter] = log_length[voter];
       acknowledged_trust[voter] = trust[voter]
     }
  :: d_step { /* The leader has heard from the new boot, and appends a barrier. */
       acknowledged_trust[voter] != VERIFIED && barrier_index[voter] == NO_INDEX &&
           !has_voted[LEADER] && log_length[LEADER] < MAX_LOG_LENGTH ->
       log_length[LEADER] = log_length[LEADER] + (BUG != no_barrier);
       barrier_index[voter] = (BUG == barrier_of_previous_boot -> 0 : log_length[LEADER])
     }
  :: d_step {
       barrier_index[voter] != NO_INDEX && !has_voted[voter] &&
           (commit_index >= barrier_index[voter] || BUG == barrier_not_committed) &&
           (log_length[voter] >= barrier_index[voter] || BUG == barrier_not_stored) ->
       assert(BUG != recovery_is_reachable);
       trust[voter] = VERIFIED
     }
  fi
}

inline restart_optionally(voter) {
  if
  :: skip
  :: trust[voter] = UNVERIFIED
  fi
}

inline restart_voters() {
  has_restarted = true;
  has_voted[RESTORED] = false;
  discard_ballot(RESTORED);
  trust[RESTORED] = (BUG == no_recovery -> VERIFIED : UNVERIFIED);
  do
  :: log_length[RESTORED] > 0 -> log_length[RESTORED]--
  :: log_length[RESTORED] == 0 -> trust[RESTORED] = INCOMPLETE; break
  :: break
  od;
  restart_optionally(1);
  restart_optionally(3);
  restart_optionally(4);
  if
  :: trust[1] == UNVERIFIED -> discard_ballot(1)
  :: else
  fi
}

active proctype cluster() {
  do
  :: d_step { !has_voted[LEADER] && log_length[LEADER] < MAX_LOG_LENGTH -> log_length[LEADER]++ }
  :: d_step {
       !has_voted[LEADER] && (COUNT_HOLDERS(commit_index + 1, VERIFIED) >= MAJORITY ||
                              COUNT_HOLDERS(commit_index + 1, UNVERIFIED) >= COLD_QUORUM) ->
       commit_index++;
       assert(elected_log_length >= commit_index)
     }
  :: grant_vote(1, LEADER)
  :: grant_vote(2, LEADER)
  :: run_follower(1)
  :: run_follower(2)
  :: run_follower(3)
  :: run_follower(4)
  :: run_candidate(1)
  :: run_candidate(2)
  :: atomic { !has_restarted -> restart_voters() }
  od
}

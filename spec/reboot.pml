/*
 * Raft with reboots, empty disks and undetected rollbacks: shutdown notices, trust_intact_disks,
 * the cold-start quorum, and the removal of an absent voter. See docs/internals/replication.md.
 *
 * Any voter reboots, loses its disk or is rolled back any number of times. At most STALE_DISK_COUNT
 * voters at a time are stale: from a rollback until the voter is verified and no candidate or leader
 * still counts one of its responses. A response is recorded when it is sent, and acted on at any
 * later time. A partition is a pair of voters that take no step together. A leader whose daemon
 * restarts takes no further step in its term.
 *
 * Properties: a term has one leader, a leader holds what earlier terms committed, and no committed
 * entry is replaced.
 */

mtype = { none, peers_confirm_position, notice_from_unverified_voter, notice_keeps_verified_level,
          notice_of_earlier_boot, notice_outlives_recovery, notice_covers_empty_disk,
          notice_under_trust, trust_covers_empty_disk, trust_decided_by_candidate,
          cold_quorum_of_two_thirds, uncommitted_removal_counts, recovery_resets_stale_count,
          recovery_is_reachable, leader_recovery_is_reachable };

#ifndef VOTER_COUNT
#define VOTER_COUNT 3
#endif
#ifndef ROLE_COUNT
#define ROLE_COUNT 3 /* Role 0 leads term 1, role 1 runs for term 2, and role 2 for MAX_TERM. */
#endif
#ifndef MAX_TERM
#define MAX_TERM 2 /* 2 or 3. */
#endif
#ifndef MAX_LOG_LENGTH
#define MAX_LOG_LENGTH 2 /* At most 3. */
#endif
#ifndef STALE_DISK_COUNT
#define STALE_DISK_COUNT 1
#endif
#ifndef ABSENT_COUNT
#define ABSENT_COUNT 0 /* The last voters take no step at all. Needs KEEP_VOTER_ORDER. */
#endif
#ifndef HAS_EMPTY_DISKS
#define HAS_EMPTY_DISKS 1
#endif
#ifndef HAS_INTACT_REBOOTS
#define HAS_INTACT_REBOOTS 1 /* 0 is a reduction: such a reboot only lowers the voter's level. */
#endif
#ifndef HAS_NOTICES
#define HAS_NOTICES 1
#endif
#ifndef HAS_REMOVAL
#define HAS_REMOVAL 0 /* A leader may remove the last voter from the configuration. */
#endif

#define TRUST_OFF 0
#define TRUST_ON 1
#define TRUST_TURNED_OFF 2 /* Initially on. No rollback until all voters have stored "off". */
#ifndef TRUST_MODE
#define TRUST_MODE TRUST_OFF
#endif

#define INCOMPLETE 0
#define UNVERIFIED 1
#define VERIFIED 2

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAJORITY(n) ((n) / 2 + 1)
#define TWO_THIRDS(n) ((2 * (n) + 2) / 3)
#define COLD_QUORUM(n) \
  (BUG == cold_quorum_of_two_thirds -> TWO_THIRDS(n) \
                                     : MIN(n, MAX(TWO_THIRDS(n), (n) - MAJORITY(n) + 2)))

/* A log has one octal digit for each entry: its term, plus REMOVAL if it removes the last voter. */
#define REMOVAL 4
#define LENGTH(log) ((log > 0) + (log > 7) + (log > 63))
#define PREFIX(log, length) (log & ((1 << 3 * (length)) - 1))
#define LAST_TERM(log) ((log * 8 >> 3 * LENGTH(log)) & 3)
#define POSITION(log) (LAST_TERM(log) * 8 + LENGTH(log))
#define CONTAINS(log, prefix) (PREFIX(log, LENGTH(prefix)) == prefix)
#define CONTAINS_REMOVAL(log) ((log & (REMOVAL * 73)) != 0)
#define ROLE_TERM(role) (role == 2 -> MAX_TERM : role + 1)

/* What one candidate or leader has recorded about another voter. */
typedef Response {
  unsigned level : 2;         /* INCOMPLETE also means that there is nothing to count. */
  unsigned index : 2;         /* Acknowledged and not yet committed. */
  unsigned barrier_index : 2; /* For the voter's current boot; 0 if there is none. */
  bit trusts_intact_disks;
  bit has_notice;
  bit has_delayed_notice
}

typedef Voter {
  unsigned log : 9;
  unsigned term : 2;          /* The voter has also cast its vote in this term. */
  unsigned level : 2;
  unsigned role_number : 2;   /* 1 + the index in roles; 0 for a follower. */
  bit trusts_intact_disks;
  bit is_stale;               /* Unknown to the protocol. */
  bit is_removable;
  bit knows_removal_is_committed;
  Response responses[ROLE_COUNT]
}

typedef Role {
  unsigned log : 9;
  unsigned commit_index : 2;
  bit is_used;
  bit is_leader
}

Voter voters[VOTER_COUNT];
Role roles[ROLE_COUNT];
short committed_log;
short leader_logs[4];         /* For each term. A rollback can restore any prefix of one. */
byte elected_terms = 2;       /* Bit t: term t has had a leader. */
byte stale_count;
bool may_roll_back = TRUST_MODE != TRUST_TURNED_OFF;

/* Only for peers_confirm_position: the term and log of voter 1, as each peer remembers them. */
short announcements[VOTER_COUNT];
short boot_announcement; /* What the disk of voter 1 held when it booted. */
#define ANNOUNCEMENT (BUG == peers_confirm_position -> voters[1].term + 4 * voters[1].log : 0)

/* Temporaries, which are zero between steps. */
byte i, j, common_length, voter_count, verified_count, usable_count, trusting_count;
bool is_removed_voter_usable, has_quorum;

#define SELF_ID (_pid - 1)
#define SELF voters[SELF_ID]
#define OWN_ROLE roles[SELF.role_number - 1]
#define IS_LEADER (SELF.role_number > 0 && OWN_ROLE.is_leader)
#define HEARS_LEADER(role) (roles[role].is_leader && SELF.term <= ROLE_TERM(role))
#define FOLLOWS(role) (HEARS_LEADER(role) && SELF.role_number != role + 1)
#define IS_COUNTED(voter) \
  (voters[voter].responses[0].level || voters[voter].responses[1].level || \
   voters[voter].responses[ROLE_COUNT - 1].level)
#define HOLDS_INDEX(voter, role, min_index) \
  (voters[voter].responses[role].level && voters[voter].responses[role].index >= min_index)
#define HOLDS_COMMITTED_REMOVAL \
  (HOLDS_COMMITTED_REMOVAL_AT(1) || HOLDS_COMMITTED_REMOVAL_AT(2) || HOLDS_COMMITTED_REMOVAL_AT(3))
#define HOLDS_COMMITTED_REMOVAL_AT(index) \
  (CONTAINS_REMOVAL(PREFIX(SELF.log, index)) && \
   PREFIX(SELF.log, index) == PREFIX(committed_log, index))
#define HAS_TURNED_TRUST_OFF (TRUST_MODE == TRUST_TURNED_OFF && may_roll_back)
#define MAY_BECOME_STALE (stale_count - SELF.is_stale < STALE_DISK_COUNT)

/* Voters are interchangeable, so sorting them is a symmetry reduction. */
#ifndef KEEP_VOTER_ORDER
c_code {
  static int compare_voters(const void *a, const void *b) {
    return memcmp(a, b, sizeof(now.voters[0]));
  }
}
#endif

inline finish_step() {
  for (i : 0 .. VOTER_COUNT - 1) {
    if
    :: voters[i].is_stale && voters[i].level == VERIFIED &&
           (!IS_COUNTED(i) || BUG == recovery_resets_stale_count) ->
       voters[i].is_stale = false;
       stale_count--
    :: else
    fi
  }
  i = 0; j = 0; common_length = 0; is_removed_voter_usable = false; has_quorum = false;
  voter_count = 0; verified_count = 0; usable_count = 0; trusting_count = 0;
#ifndef KEEP_VOTER_ORDER
  c_code { qsort(now.voters, VOTER_COUNT, sizeof(now.voters[0]), compare_voters); }
#endif
}

inline clear_count(voter, role) {
  voters[voter].responses[role].level = INCOMPLETE;
  voters[voter].responses[role].index = 0;
  voters[voter].responses[role].trusts_intact_disks = false
}

inline record_level(role) {
  SELF.responses[role].level = MAX(SELF.level, (BUG == trust_covers_empty_disk ||
      (BUG == notice_covers_empty_disk && SELF.responses[role].has_notice)));
  SELF.responses[role].trusts_intact_disks = SELF.trusts_intact_disks && SELF.responses[role].level
}

inline become_follower() {
  if
  :: SELF.role_number > 0 ->
     j = SELF.role_number - 1;
     SELF.role_number = 0;
     roles[j].log = 0; roles[j].commit_index = 0;
     roles[j].is_used = false; roles[j].is_leader = false;
     for (i : 0 .. VOTER_COUNT - 1) {
       clear_count(i, j);
       voters[i].responses[j].barrier_index = 0;
       voters[i].responses[j].has_notice = false;
       voters[i].responses[j].has_delayed_notice = false
     }
  :: else
  fi
}

/* A peer that exchanges any message with voter 1 discards its announcement. */
inline discard_announcement(role) {
  if
  :: BUG == peers_confirm_position ->
     for (i : 0 .. VOTER_COUNT - 1) {
       if
       :: voters[i].role_number == role + 1 && SELF_ID == 1 -> announcements[i] = 0
       :: voters[i].role_number == role + 1 && i == 1 -> announcements[SELF_ID] = 0
       :: else
       fi
     }
  :: else
  fi
}

inline accept_request(role) {
  discard_announcement(role);
  if
  :: SELF.role_number != role + 1 -> become_follower()
  :: else
  fi;
  SELF.term = ROLE_TERM(role);
  common_length = MIN(LENGTH(SELF.log), (PREFIX(SELF.log, 1) == PREFIX(roles[role].log, 1)) +
                                        (PREFIX(SELF.log, 2) == PREFIX(roles[role].log, 2)) +
                                        (SELF.log == roles[role].log))
}

inline mark_stale(condition) {
  stale_count = stale_count + (condition && !SELF.is_stale);
  SELF.is_stale = SELF.is_stale || condition
}

inline clear_barriers() {
  SELF.responses[0].barrier_index = 0;
  SELF.responses[1].barrier_index = 0;
  SELF.responses[ROLE_COUNT - 1].barrier_index = 0
}

inline reboot_host() {
  become_follower();
  SELF.level = MIN(SELF.level, UNVERIFIED);
  announcements[SELF_ID] = 0;
  boot_announcement = (SELF_ID == 1 -> ANNOUNCEMENT : boot_announcement);
  clear_barriers()
}

/* The barrier is the first entry that the leader appends after it hears an unrecovered boot. */
inline assign_barrier(role_index) {
  if
  :: SELF.level != VERIFIED && SELF.responses[role_index].barrier_index == 0 &&
         LENGTH(roles[role_index].log) < MAX_LOG_LENGTH ->
     SELF.responses[role_index].barrier_index = LENGTH(roles[role_index].log) + 1
  :: else
  fi
}

/* Counts the votes for this host (min_index 0), or the voters that acknowledged min_index. */
inline count_quorum(min_index) {
  j = SELF.role_number - 1;
  for (i : 0 .. VOTER_COUNT - 1) {
    if
    :: voters[i].is_removable && CONTAINS_REMOVAL(roles[j].log) ->
       is_removed_voter_usable = HOLDS_INDEX(i, j, min_index)
    :: else ->
       voter_count++;
       if
       :: i == SELF_ID ->
          usable_count++;
          verified_count = verified_count + (SELF.level == VERIFIED);
          trusting_count++
       :: HOLDS_INDEX(i, j, min_index) ->
          usable_count++;
          verified_count = verified_count + (voters[i].responses[j].level == VERIFIED ||
                                             voters[i].responses[j].has_notice);
          trusting_count = trusting_count + (voters[i].responses[j].trusts_intact_disks ||
                                             BUG == trust_decided_by_candidate)
       :: else
       fi
    fi
  }
  has_quorum = verified_count >= MAJORITY(voter_count) ||
               (SELF.trusts_intact_disks && trusting_count >= MAJORITY(voter_count)) ||
               (usable_count >= COLD_QUORUM(voter_count) &&
                (SELF.knows_removal_is_committed || BUG == uncommitted_removal_counts ||
                 usable_count + is_removed_voter_usable >= COLD_QUORUM(VOTER_COUNT)))
}

inline start_election(role) {
  d_step {
    role > 0 && !roles[role].is_used && SELF.term < ROLE_TERM(role) && SELF.level != INCOMPLETE &&
        !(SELF.is_removable && CONTAINS_REMOVAL(SELF.log)) ->
    become_follower();
    SELF.role_number = role + 1;
    SELF.term = ROLE_TERM(role);
    roles[role].is_used = true;
    roles[role].log = SELF.log;
    clear_count(SELF_ID, role);
    printf("voter %d is a candidate of term %d\n", SELF_ID, SELF.term);
    finish_step()
  }
}

inline win_election() {
  count_quorum(0);
  if
  :: has_quorum ->
     printf("voter %d leads term %d with log %o\n", SELF_ID, SELF.term, SELF.log);
     assert(!(elected_terms & (1 << SELF.term)));
     assert(SELF.term < LAST_TERM(committed_log) || CONTAINS(SELF.log, committed_log));
     elected_terms = elected_terms | (1 << SELF.term);
     OWN_ROLE.is_leader = true;
     assign_barrier(j);
     for (i : 0 .. VOTER_COUNT - 1) { clear_count(i, j) }
  :: else
  fi
}

inline append_entry(flags) {
  SELF.log = SELF.log | ((SELF.term + flags) << 3 * LENGTH(SELF.log));
  OWN_ROLE.log = SELF.log;
  leader_logs[SELF.term] = SELF.log;
  printf("voter %d appends; its log is %o\n", SELF_ID, SELF.log)
}

inline commit_entries(new_index) {
  d_step {
    IS_LEADER && new_index > OWN_ROLE.commit_index &&
        ((SELF.log >> 3 * (new_index - 1)) & 3) == SELF.term ->
    count_quorum(new_index);
    if
    :: has_quorum ->
       printf("voter %d commits index %d\n", SELF_ID, new_index);
       assert(PREFIX(SELF.log, MIN(new_index, LENGTH(committed_log))) ==
              PREFIX(committed_log, new_index));
       committed_log = committed_log | PREFIX(SELF.log, new_index);
       OWN_ROLE.commit_index = new_index;
       for (i : 0 .. VOTER_COUNT - 1) {
         if
         :: voters[i].responses[j].index <= new_index -> clear_count(i, j)
         :: else
         fi;
         if
         :: voters[i].responses[j].barrier_index > 0 &&
                voters[i].responses[j].barrier_index <= new_index &&
                BUG != notice_outlives_recovery ->
            voters[i].responses[j].has_notice = false
         :: else
         fi
       }
    :: else
    fi;
    finish_step()
  }
}

inline grant_vote(role) {
  d_step {
    roles[role].is_used && !roles[role].is_leader && SELF.term < ROLE_TERM(role) &&
        POSITION(roles[role].log) >= POSITION(SELF.log) ->
    accept_request(role);
    record_level(role);
    printf("voter %d votes in term %d at level %d\n", SELF_ID, SELF.term, SELF.level);
    finish_step()
  }
}

inline store_entry(role) {
  d_step {
    FOLLOWS(role) && !CONTAINS(SELF.log, roles[role].log) ->
    accept_request(role);
    SELF.log = PREFIX(roles[role].log, common_length + 1);
    printf("voter %d stores log %o\n", SELF_ID, SELF.log);
    finish_step()
  }
}

inline send_response(role) {
  d_step {
    FOLLOWS(role) ->
    accept_request(role);
    record_level(role);
    SELF.responses[role].index = common_length;
    if
    :: common_length <= roles[role].commit_index || SELF.responses[role].level == INCOMPLETE ->
       clear_count(SELF_ID, role)
    :: else
    fi;
    assign_barrier(role);
    printf("voter %d acknowledges index %d of term %d at level %d\n", SELF_ID, common_length,
           SELF.term, SELF.level);
    finish_step()
  }
}

inline finish_recovery(role) {
  d_step {
    HEARS_LEADER(role) && SELF.responses[role].barrier_index > 0 &&
        SELF.responses[role].barrier_index <= roles[role].commit_index ->
    accept_request(role);
    if
    :: common_length >= SELF.responses[role].barrier_index ->
       printf("voter %d is verified\n", SELF_ID);
       assert(BUG != recovery_is_reachable);
       assert(BUG != leader_recovery_is_reachable || SELF_ID != 0);
       SELF.level = VERIFIED;
       SELF.trusts_intact_disks = SELF.trusts_intact_disks && !HAS_TURNED_TRUST_OFF;
       clear_barriers()
    :: else
    fi;
    finish_step()
  }
}

/* A notice that is lost is an ordinary reboot. */
inline send_notice(role) {
  d_step {
    HAS_NOTICES && FOLLOWS(role) && (HAS_INTACT_REBOOTS || MAY_BECOME_STALE) &&
        (!SELF.trusts_intact_disks || BUG == notice_under_trust) &&
        (SELF.level == VERIFIED ||
         (BUG == notice_from_unverified_voter && SELF.level == UNVERIFIED)) ->
    accept_request(role);
    mark_stale(!HAS_INTACT_REBOOTS);
    SELF.responses[role].has_notice = true;
    SELF.responses[role].has_delayed_notice = BUG == notice_of_earlier_boot;
    printf("voter %d sends a shutdown notice in term %d\n", SELF_ID, SELF.term);
    if
    :: BUG == notice_keeps_verified_level /* Only the daemon restarts. */
    :: else -> reboot_host()
    fi;
    finish_step()
  }
}

inline receive_delayed_notice(role) {
  d_step {
    SELF.responses[role].has_delayed_notice ->
    SELF.responses[role].has_notice = true;
    printf("a copy of the notice of voter %d arrives\n", SELF_ID);
    finish_step()
  }
}

/* Restores the first new_length entries of the log of log_term's leader. */
inline roll_back(log_term, new_length) {
  d_step {
    may_roll_back && MAY_BECOME_STALE && log_term <= MAX_TERM &&
        (new_length == 0 || ((leader_logs[log_term] >> 3 * (new_length - 1)) & 3) == log_term) ->
    mark_stale(true);
    SELF.level = UNVERIFIED;
    SELF.term = log_term;
    SELF.log = PREFIX(leader_logs[log_term], new_length);
    SELF.trusts_intact_disks = TRUST_MODE != TRUST_OFF;
    SELF.knows_removal_is_committed = HOLDS_COMMITTED_REMOVAL;
    reboot_host();
    printf("voter %d is rolled back to term %d and log %o\n", SELF_ID, SELF.term, SELF.log);
    finish_step()
  }
}

#define SERVE_ROLE(role) \
  :: start_election(role) :: grant_vote(role) :: store_entry(role) :: send_response(role) \
  :: finish_recovery(role) :: send_notice(role) :: receive_delayed_notice(role)

/* The term is the lowest that fits the log: a higher one only refuses more requests. */
#define ROLL_BACK_TO_TERM(term) \
  :: roll_back(term, 1) :: roll_back(term, 2) :: roll_back(term, 3)

proctype run_voter() {
  do
  SERVE_ROLE(0)
  SERVE_ROLE(1)
#if ROLE_COUNT > 2
  SERVE_ROLE(2)
#endif
  :: d_step { SELF.role_number > 0 && !OWN_ROLE.is_leader -> win_election(); finish_step() }
  :: d_step { IS_LEADER && LENGTH(SELF.log) < MAX_LOG_LENGTH -> append_entry(0); finish_step() }
  :: d_step {
       HAS_REMOVAL && IS_LEADER && !SELF.is_removable && LENGTH(SELF.log) < MAX_LOG_LENGTH &&
           !CONTAINS_REMOVAL(SELF.log) ->
       append_entry(REMOVAL);
       finish_step()
     }
  :: d_step {
       HAS_REMOVAL && !SELF.knows_removal_is_committed && HOLDS_COMMITTED_REMOVAL ->
       SELF.knows_removal_is_committed = true;
       printf("voter %d stores that the removal is committed\n", SELF_ID);
       finish_step()
     }
  :: commit_entries(1)
  :: commit_entries(2)
  :: commit_entries(3)
  :: d_step {
       HAS_INTACT_REBOOTS ->
       reboot_host();
       printf("voter %d crashes and reboots\n", SELF_ID);
       finish_step()
     }
  :: d_step {
       HAS_EMPTY_DISKS ->
       reboot_host();
       SELF.level = INCOMPLETE; SELF.term = 1; SELF.log = 0;
       SELF.knows_removal_is_committed = false;
       printf("voter %d reboots with an empty disk\n", SELF_ID);
       finish_step()
     }
  :: roll_back(1, 0)
  ROLL_BACK_TO_TERM(1)
  ROLL_BACK_TO_TERM(2)
  ROLL_BACK_TO_TERM(3)
  :: d_step {
       TRUST_MODE == TRUST_TURNED_OFF && SELF.trusts_intact_disks && !may_roll_back ->
       SELF.trusts_intact_disks = false;
       may_roll_back = true;
       for (i : 0 .. VOTER_COUNT - 1) {
         may_roll_back = may_roll_back && !voters[i].trusts_intact_disks
       }
       printf("voter %d turns trust_intact_disks off\n", SELF_ID);
       finish_step()
     }
  :: d_step { /* The rejected rule: a clean shutdown announces the position to every peer. */
       BUG == peers_confirm_position && SELF_ID == 1 && SELF.level == VERIFIED ->
       for (i : 0 .. VOTER_COUNT - 1) { announcements[i] = ANNOUNCEMENT }
       reboot_host();
       printf("voter 1 announces its term and index, and reboots\n");
       finish_step()
     }
  :: d_step { /* One verified peer completes the majority of three, and confirms only once. */
       BUG == peers_confirm_position && SELF.level == VERIFIED && voters[1].level == UNVERIFIED &&
           announcements[SELF_ID] == boot_announcement && boot_announcement == ANNOUNCEMENT ->
       announcements[SELF_ID] = 0;
       voters[1].level = VERIFIED;
       printf("voter %d confirms the disk of voter 1\n", SELF_ID);
       finish_step()
     }
  od
}

init {
  atomic {
    for (i : 0 .. VOTER_COUNT - 1) {
      voters[i].term = 1;
      voters[i].level = VERIFIED;
      voters[i].trusts_intact_disks = TRUST_MODE != TRUST_OFF
    }
    voters[VOTER_COUNT - 1].is_removable = HAS_REMOVAL;
    voters[0].role_number = 1;
    roles[0].is_used = true;
    roles[0].is_leader = true;
    for (i : 1 .. VOTER_COUNT - ABSENT_COUNT) { run run_voter() }
    i = 0
  }
}

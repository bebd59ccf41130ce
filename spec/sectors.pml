/* A slot on SCSI, which has no usable compare-and-write. Each side writes a block of its own, awaits
 * the completion, and then reads the other side's block. It wins unless that has the generation.
 *
 * A write that was sent can execute at any later step, and several times: multipath queues and
 * repeats it, and a deposed leader can send it late. A probe reads the two blocks at different times.
 */

mtype = { none, blocks_reused, one_block_for_both, read_only_before_write, read_before_completion,
          cached_read, probe_reports_own_side, no_winner_is_reachable, winner_is_reachable };
mtype = { idle, writing, written, won, lost };

#define GENERATION_COUNT 3
#define BLOCK(side, generation) \
    (2 * ((BUG == blocks_reused -> (generation) % 2 : (generation) - 1)) + (BUG == one_block_for_both -> 0 : side))
#define VALUE(side, generation) (2 * (generation) + (side))
#define IS_WRITTEN(side) (block[BLOCK((side), generation)] == VALUE((side), generation))

byte block[2 * GENERATION_COUNT];
byte generation = 1;
byte sent_writes[2];                /* One bit for each generation. */
bool has_executed[2];               /* The write of the current generation. */
bool is_other_absent[2];            /* The first half of a probe. */
mtype side_state[2] = idle;

bool has_two_winners, is_goal_reached;

inline execute_write(written_generation) {
  sent_writes[_pid] & (1 << written_generation) ->
  block[BLOCK(_pid, written_generation)] = VALUE(_pid, written_generation);
  has_executed[_pid] = has_executed[_pid] || written_generation == generation
}

/* Side 0 is the host, and side 1 is every leader. */
active [2] proctype Side() {
  do
  :: d_step { side_state[_pid] == idle && IS_WRITTEN(1 - _pid) -> side_state[_pid] = lost }
  :: d_step { side_state[_pid] == idle && !IS_WRITTEN(1 - _pid) -> side_state[_pid] = writing }
  :: d_step { side_state[_pid] == writing -> sent_writes[_pid] = sent_writes[_pid] | (1 << generation) }
  :: d_step { execute_write(1) }
  :: d_step { execute_write(2) }
  :: d_step { execute_write(3) }
  :: d_step {
       side_state[_pid] == writing && (has_executed[_pid] || BUG == read_before_completion) ->
       side_state[_pid] = (BUG == read_only_before_write -> won : written)
     }
  :: d_step {
       side_state[_pid] == written ->
       side_state[_pid] = (IS_WRITTEN(1 - _pid) && BUG != cached_read -> lost : won)
     }
  :: d_step { side_state[_pid] != won -> side_state[_pid] = idle }  /* A retry, or the next leader. */
  :: d_step { BUG == probe_reports_own_side -> is_other_absent[_pid] = !IS_WRITTEN(1 - _pid) }
  :: d_step { is_other_absent[_pid] && IS_WRITTEN(_pid) -> side_state[_pid] = won }
  od
}

active proctype Log() {
  do
  :: d_step {
       generation < GENERATION_COUNT ->
       generation++;
       side_state[0] = idle; side_state[1] = idle;
       has_executed[0] = false; has_executed[1] = false;
       is_other_absent[0] = false; is_other_absent[1] = false
     }
  od
}

active proctype Monitor() {
  do
  :: atomic { side_state[0] == won && side_state[1] == won -> has_two_winners = true; assert(!has_two_winners) }
  :: atomic {
       side_state[0] == lost && ((BUG == no_winner_is_reachable && side_state[1] == lost) ||
                                 (BUG == winner_is_reachable && side_state[1] == won)) ->
       is_goal_reached = true;
       assert(!is_goal_reached)
     }
  od
}

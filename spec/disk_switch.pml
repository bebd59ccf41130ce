/* Image claims, labels, and the switch of a disk between two images.
 *
 * A guest switches any number of times, as in a snapshot or a pivot. Its host fails at any step, and
 * the VM restarts on the committed top image. Another VM tries to get an image. A backup is taken at
 * any time, and restored at any later one. The write of a label can take any time.
 *
 * Properties: no image has two writers, and the guest never starts on an image that lacks a write.
 */

mtype = { none, write_before_claim, claim_ignores_owner, switch_without_pause, resume_before_commit,
          label_only_after_switch, switch_label_has_a_revision, labels_are_reordered,
          restore_ignores_label, restore_after_switch_is_reachable };
mtype = { idle, claiming, claimed, paused, switched, committed, failed, restored };
mtype = { nobody, this_vm, other_vm };

typedef Label { bit top; bool is_switching; bool is_after_backup };

mtype phase = idle;
mtype owner[2];
bool is_current[2];              /* The image has each acknowledged write. */
bit open_top, committed_top, backup_top;
Label label[2];
Label sent_label, late_label;    /* Writes that the storage has not applied, */
bool is_sent, is_late;
bit sent_image, late_image;      /* and their images. */
bool has_switched, has_other_writer[2];

bool has_second_writer, has_lost_write, is_goal_reached;

#define TARGET (1 - open_top)
#define IS_SWITCHING (phase != idle && phase != failed && phase != restored)
#define NEEDS_SWITCH_LABEL (IS_SWITCHING && BUG != label_only_after_switch)
#define HAS_LABEL(image) (label[image].top == committed_top && \
                          label[image].is_switching == (NEEDS_SWITCH_LABEL && image == committed_top))
#define IS_EXECUTING (phase == idle || phase == claiming || phase == claimed || \
                      (BUG == switch_without_pause && (phase == paused || phase == switched)) || \
                      (BUG == resume_before_commit && phase == switched))
#define IS_NEWER(image) (label[image].is_after_backup || \
                         (label[image].is_switching && BUG != switch_label_has_a_revision))

inline copy_label(to, from) {
  to.top = from.top;
  to.is_switching = from.is_switching;
  to.is_after_backup = from.is_after_backup
}

proctype Guest() {
  do
  :: d_step { IS_EXECUTING -> is_current[1 - open_top] = false }
  :: d_step { phase == idle -> phase = claiming }
  :: d_step {
       phase == claiming && (owner[TARGET] != other_vm || BUG == claim_ignores_owner) ->
       owner[TARGET] = this_vm
     }
  :: d_step {
       phase == claiming && (owner[TARGET] == this_vm || BUG == write_before_claim) &&
       (BUG == label_only_after_switch || (HAS_LABEL(open_top) && !is_sent)) ->
       phase = claimed;
       has_second_writer = has_second_writer || has_other_writer[TARGET]
     }
  :: d_step { phase == claiming || phase == claimed -> phase = idle }  /* A refusal or timeout. */
  :: d_step { phase == claimed -> phase = paused }
  :: d_step {
       phase == paused ->
       is_current[TARGET] = is_current[open_top];
       open_top = TARGET;
       phase = switched
     }
  :: d_step { phase == switched -> committed_top = open_top; has_switched = true; phase = committed }
  :: d_step { phase == committed -> phase = idle }
  :: d_step { phase != failed && phase != restored -> phase = failed }
  :: d_step {
       phase == failed ->
       open_top = committed_top;
       has_lost_write = has_lost_write || !is_current[open_top];
       phase = idle
     }
  od
}

/* The host's agent has one outstanding write. */
proctype Labeler(bit image) {
  do
  :: d_step {
       !is_sent && phase != restored && owner[image] == this_vm && !HAS_LABEL(image) ->
       sent_label.top = committed_top;
       sent_label.is_switching = NEEDS_SWITCH_LABEL && image == committed_top;
       sent_label.is_after_backup = true;
       sent_image = image;
       is_sent = true
     }
  :: d_step { is_sent && sent_image == image -> copy_label(label[image], sent_label); is_sent = false }
  :: d_step {
       is_sent && !is_late && BUG == labels_are_reordered ->
       copy_label(late_label, sent_label);
       late_image = sent_image;
       is_late = true;
       is_sent = false
     }
  :: d_step { is_late && late_image == image -> copy_label(label[image], late_label); is_late = false }
  od
}

proctype OtherVm() {
  do
  :: d_step { owner[1] == nobody -> owner[1] = other_vm; has_other_writer[1] = true }
  od
}

proctype Operator() {
  do
  :: d_step {
       phase != restored ->
       backup_top = committed_top;
       label[0].is_after_backup = false;
       label[1].is_after_backup = false;
       sent_label.is_after_backup = false;
       late_label.is_after_backup = false
     }
  :: d_step {
       phase != restored ->
       phase = restored;
       if
       :: IS_NEWER(backup_top) && BUG != restore_ignores_label &&
          (label[backup_top].is_switching || label[backup_top].top != backup_top) -> skip
       :: else ->
          has_lost_write = has_lost_write || !is_current[backup_top];
          is_goal_reached = BUG == restore_after_switch_is_reachable && has_switched
       fi
     }
  od
}

init {
  atomic {
    owner[0] = this_vm;
    owner[1] = nobody;
    is_current[0] = true;
    run Guest(); run Labeler(0); run Labeler(1); run OtherVm(); run Operator()
  }
  do
  :: atomic { has_second_writer -> assert(!has_second_writer) }
  :: atomic { has_lost_write -> assert(!has_lost_write) }
  :: atomic { is_goal_reached -> assert(!is_goal_reached) }
  od
}

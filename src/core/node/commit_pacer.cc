#include "core/node/commit_pacer.h"

#include <utility>

#include "core/log/entry_codec.h"
#include "core/log/work_estimate.h"

namespace qfence {

bool CommitPacer::admit_entry(const LogEntryPointer& entry) {
  if (task_position_ == LogPosition{entry->term, entry->index}) {
    PreparedEntryPointer* prepared = task_result_.find_value();
    if (prepared == nullptr) {
      return false;
    }
    applier_.add_prepared_entry(std::move(*prepared));
    task_result_ = {};
    task_position_ = {};
    return true;
  }
  const std::size_t work_bytes = estimate_entry_work(applier_.get_state(), *entry);
  if (tasks_.fits_in_step(step_work_bytes_ + work_bytes)) {
    step_work_bytes_ += work_bytes;
    return true;
  }
  deferred_entry_ = entry;
  needs_task_ = !tasks_.fits_in_step(work_bytes);
  return false;
}

void CommitPacer::finish_step() {
  step_work_bytes_ = 0;
  if (std::vector<PreparedEntryPointer> obsolete = applier_.take_obsolete_entries();
      !obsolete.empty()) {
    tasks_.destroy_in_background(std::move(obsolete));
  }
  // The entry has committed without admit_entry(), as it does once this host leads.
  if (task_position_.index <= applier_.get_position().index) {
    task_result_ = {};
    task_position_ = {};
  }
  const LogEntryPointer entry = std::exchange(deferred_entry_, nullptr);
  const bool starts_task =
      entry && needs_task_ && entry->index == applier_.get_position().index.get_next();
  is_step_due_ = entry && !starts_task;
  if (starts_task) {
    task_position_ = {entry->term, entry->index};
    task_result_ = tasks_.start_task(
        TaskKind::kEntry, [entry, position = task_position_, state = applier_.get_state()] {
          return std::make_shared<PreparedEntry>(position, decode_entry(*entry), state);
        });
  }
}

}  // namespace qfence

#include "core/node/election_pacer.h"

#include <utility>

#include "base/instrumentation.h"
#include "core/log/entry_codec.h"
#include "core/log/work_estimate.h"

namespace qfence {

void ElectionPacer::handle_vote_response(HostId voter, const raft_pb::Message& message,
                                         MonotonicTime now) {
  const LogIndex last_index = raft_.get_last_index();
  // The applier precedes the log from the arrival of a snapshot until the next step.
  if (const LogIndex applied_index = applier_.get_position().index;
      !task_result_.task && !raft_.is_leader() && raft_.get_snapshot_index() <= applied_index &&
      applied_index < last_index) {
    const LogPosition position{raft_.get_entry(last_index).term, last_index};
    if (std::exchange(checked_position_, position) != position && needs_task()) {
      start_task();
    }
  }
  if (task_result_.task) {
    responses_[voter] = message;
  } else {
    raft_.handle_message(voter, message, now);
  }
}

void ElectionPacer::release_responses(MonotonicTime now) {
  if (task_result_.find_value() == nullptr) {
    return;
  }
  for (PreparedEntryPointer& prepared : *task_result_.find_value()) {
    applier_.add_prepared_entry(std::move(prepared));
  }
  task_result_ = {};
  for (const auto& [voter, message] : std::exchange(responses_, {})) {
    handle_vote_response(voter, message, now);
  }
}

bool ElectionPacer::needs_task() const {
  std::size_t work_bytes = 0;
  for (LogIndex index = applier_.get_position().index.get_next();
       index <= raft_.get_last_index() && tasks_.fits_in_step(work_bytes);
       index = index.get_next()) {
    if (const LogEntry& entry = raft_.get_entry(index); !applier_.find_prepared_entry(entry)) {
      work_bytes += estimate_entry_work(applier_.get_state(), entry);
    }
  }
  return !tasks_.fits_in_step(work_bytes);
}

void ElectionPacer::start_task() {
  QFENCE_PROBE("node_election_awaits_task");
  std::vector<LogEntry> entries;
  for (LogIndex index = applier_.get_position().index.get_next(); index <= raft_.get_last_index();
       index = index.get_next()) {
    entries.push_back(raft_.get_entry(index));
  }
  task_result_ =
      tasks_.start_task(TaskKind::kEntry, [entries = std::move(entries), applier = applier_] {
        std::vector<PreparedEntryPointer> results;
        ClusterState state = applier.get_state();
        for (const LogEntry& entry : entries) {
          PreparedEntryPointer prepared = applier.find_prepared_entry(entry);
          if (!prepared) {
            prepared = results.emplace_back(std::make_shared<PreparedEntry>(
                LogPosition{entry.term, entry.index}, decode_entry(entry), state));
          }
          state = prepared->state;
        }
        return results;
      });
}

}  // namespace qfence

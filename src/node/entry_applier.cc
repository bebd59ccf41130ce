#include "node/entry_applier.h"

#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "node/entry_codec.h"

namespace qfence {
namespace {

// Fenced and its plan come first. The requests behind them are cheaper to apply than to copy.
constexpr std::size_t kMaxPreparedCount = 8;
constexpr Duration kReplacedStateLifetime = 1s;

}  // namespace

void EntryApplier::install_snapshot(const Snapshot& snapshot) {
  Result<ClusterState> state = ClusterState::decode_snapshot(snapshot.payload);
  QFENCE_CHECK(state.has_value(), "snapshot at index={}: {}", snapshot.position.index,
               state.error().message);
  state_ = std::move(*state);
  position_ = snapshot.position;
  prepared_.clear();
}

EventList EntryApplier::apply_entries(std::span<const LogEntryPointer> log_entries,
                                      MonotonicTime now, const EntryVisitor& visit) {
  EventList events;
  for (; !log_entries.empty(); log_entries = log_entries.subspan(1)) {
    const LogEntry& log_entry = *log_entries.front();
    position_ = {log_entry.term, log_entry.index};
    // Logs that agree on an entry's position agree on that entry and on all earlier ones.
    if (prepared_.empty() || prepared_.front().position != position_) {
      prepared_.clear();
      position_ = {log_entries.back()->term, log_entries.back()->index};
      events.append_events(apply_entry_batch(log_entries, state_, visit));
      break;
    }
    QFENCE_PROBE("node_prepared_entry_committed");
    PreparedEntry& prepared = prepared_.front();
    if (replaced_states_.empty()) {
      replacement_time_ = now;
    }
    replaced_states_.push_back(std::exchange(state_, std::move(prepared.state)));
    visit(log_entry, *prepared.entry, prepared.result);
    events.append_events(std::move(prepared.result.events));
    prepared_.pop_front();
  }
  return events;
}

void EntryApplier::prepare_delayed_entries(MonotonicTime now) {
  if (now >= replacement_time_ + kReplacedStateLifetime) {
    replaced_states_.clear();
  }
  if (!prepared_.empty()) {
    const auto [term, index] = prepared_.back().position;
    if (index > raft_.get_last_index() || raft_.get_entry(index).term != term) {
      prepared_.clear();
    }
  }
  if (!has_unprepared_entry()) {
    preparation_time_ = MonotonicTime::max();
  } else if (now < preparation_time_) {
    preparation_time_ = now;  // This output carries the acknowledgement, which must not wait.
  } else {
    while (has_unprepared_entry()) {
      prepare_entry();
    }
    preparation_time_ = MonotonicTime::max();
  }
}

bool EntryApplier::has_unprepared_entry() const {
  return raft_.is_commit_delayed() && prepared_.size() < kMaxPreparedCount &&
         position_.index.get_value() + prepared_.size() < raft_.get_durable_index().get_value();
}

void EntryApplier::prepare_entry() {
  const LogEntry& log_entry =
      raft_.get_entry(LogIndex(position_.index.get_value() + prepared_.size() + 1));
  ClusterState state = prepared_.empty() ? state_ : prepared_.back().state;
  const auto entry = decode_entry(log_entry);
  ApplyResult result = state.apply(log_entry.index, *entry);
  prepared_.push_back(
      {{log_entry.term, log_entry.index}, entry, std::move(result), std::move(state)});
}

}  // namespace qfence

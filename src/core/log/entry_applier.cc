#include "core/log/entry_applier.h"

#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "core/log/entry_codec.h"

namespace qfence {
namespace {

// Fenced and its plan come first. The requests behind them are cheaper to apply than to copy.
constexpr std::size_t kMaxPreparedEntryCount = 8;
constexpr std::size_t kMaxPreparedBatchCount = 8;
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
  while (!log_entries.empty()) {
    const std::size_t unprepared_count = count_unprepared_entries(log_entries);
    const std::span batch = log_entries.first(
        unprepared_count > 0 ? unprepared_count : prepared_.front().entries.size());
    position_ = {batch.back()->term, batch.back()->index};
    events.append_events(unprepared_count > 0 ? apply_entry_batch(batch, state_, visit)
                                              : commit_prepared_batch(batch, now, visit));
    log_entries = log_entries.subspan(batch.size());
  }
  return events;
}

std::size_t EntryApplier::count_unprepared_entries(std::span<const LogEntryPointer> log_entries) {
  const LogIndex first_index = log_entries.front()->index;
  for (; !prepared_.empty() && prepared_.front().get_first_index() <= log_entries.back()->index;
       prepared_.pop_front()) {
    const PreparedBatch& batch = prepared_.front();
    const auto [last_term, last_index] = batch.last_position;
    if (batch.get_first_index() >= first_index && last_index <= log_entries.back()->index &&
        log_entries[last_index.get_value() - first_index.get_value()]->term == last_term) {
      return batch.get_first_index().get_value() - first_index.get_value();
    }
    QFENCE_PROBE("node_prepared_batch_discarded");
  }
  return log_entries.size();
}

EventList EntryApplier::commit_prepared_batch(std::span<const LogEntryPointer> log_entries,
                                              MonotonicTime now, const EntryVisitor& visit) {
  QFENCE_PROBE("node_prepared_entry_committed");
  PreparedBatch& batch = prepared_.front();
  std::swap(state_, batch.state);
  EventList events;
  for (std::size_t index = 0; index < log_entries.size(); ++index) {
    auto& [header, result] = batch.entries[index];
    visit(*log_entries[index], header, result);
    events.append_events(std::move(result.events));
  }
  if (events.get_failure_revision().is_set()) {
    replacement_time_ = replaced_states_.empty() ? now : replacement_time_;
    replaced_states_.push_back(std::move(batch.state));
  }
  prepared_.pop_front();
  return events;
}

void EntryApplier::add_prepared_batch(PreparedBatch batch) {
  std::erase_if(prepared_, [&](const PreparedBatch& other) {
    return other.last_position.index >= batch.get_first_index();
  });
  if (prepared_.size() < kMaxPreparedBatchCount) {
    prepared_.push_back(std::move(batch));
  }
}

void EntryApplier::prepare_delayed_entries(MonotonicTime now) {
  if (now >= replacement_time_ + kReplacedStateLifetime) {
    replaced_states_.clear();
  }
  if (!prepared_.empty()) {
    const auto [term, index] = prepared_.back().last_position;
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
      prepare_batch();
    }
    preparation_time_ = MonotonicTime::max();
  }
}

LogIndex EntryApplier::get_prepared_index() const {
  return (prepared_.empty() ? position_ : prepared_.back().last_position).index;
}

bool EntryApplier::has_unprepared_entry() const {
  return raft_.is_commit_delayed() && !raft_.is_leader() &&
         get_prepared_index() < raft_.get_durable_index() &&
         get_prepared_index().get_value() < position_.index.get_value() + kMaxPreparedEntryCount;
}

// The entries of one step of the leader commit together, so they share one copy of each record.
void EntryApplier::prepare_batch() {
  PreparedBatch batch{.state = prepared_.empty() ? state_ : prepared_.back().state};
  std::pair<std::int64_t, std::uint32_t> step_times;
  for (LogIndex index = get_prepared_index().get_next();
       index <= raft_.get_durable_index() && batch.entries.size() < kMaxPreparedEntryCount;
       index = index.get_next()) {
    const LogEntry& log_entry = raft_.get_entry(index);
    const auto entry = decode_entry(log_entry);
    const std::pair times{entry->cluster_time_ms(), entry->commit_delay_ms()};
    if (std::exchange(step_times, times) != times && !batch.entries.empty()) {
      break;
    }
    batch.add_entry({log_entry.term, index}, *entry, batch.state.apply(index, *entry));
  }
  prepared_.push_back(std::move(batch));
}

}  // namespace qfence

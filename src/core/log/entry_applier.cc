#include "core/log/entry_applier.h"

#include <algorithm>
#include <optional>
#include <utility>

#include "base/check.h"
#include "base/instrumentation.h"
#include "core/log/entry_codec.h"

namespace qfence {
namespace {

// A replica that skipped a command would diverge from the others for good.
void check_commands_are_known(LogIndex index, const cluster_pb::Entry& entry) {
  for (const cluster_pb::Command& command : entry.commands()) {
    QFENCE_CHECK(cluster_pb::Command::GetReflection()->GetUnknownFields(command).empty() &&
                     command.raise_feature_version().version() <= kFeatureVersion,
                 "entry index={} has a command that qfence {} does not know; upgrade this host",
                 index, QFENCE_VERSION);
  }
}

}  // namespace

PreparedEntry::PreparedEntry(LogPosition log_position, cluster_pb::Entry log_entry,
                             ClusterState before)
    : position(log_position),
      entry(std::move(log_entry)),
      previous_state(std::move(before)),
      state(previous_state),
      result(state.apply(position.index, entry)) {}

PreparedEntry::PreparedEntry(LogPosition log_position, EvaluatedEntry evaluated,
                             ClusterState before)
    : position(log_position),
      entry(std::move(evaluated.entry)),
      previous_state(std::move(before)),
      state(std::move(evaluated.state)),
      result(std::move(evaluated.result)) {}

void append_events(EventList events, EventList& list) {
  if (list.empty()) {
    list = std::move(events);
  } else {
    list.insert(list.end(), std::move_iterator(events.begin()), std::move_iterator(events.end()));
  }
}

void EntryApplier::install_snapshot(LogPosition position, ClusterState state) {
  state_ = std::move(state);
  position_ = position;
  prepared_.clear();
}

std::vector<PreparedEntryPointer> EntryApplier::take_obsolete_entries() {
  std::vector<PreparedEntryPointer> obsolete;
  while (!prepared_.empty() && prepared_.begin()->first <= position_.index) {
    obsolete.push_back(std::move(prepared_.extract(prepared_.begin()).mapped()));
  }
  return obsolete;
}

PreparedEntryPointer EntryApplier::find_prepared_entry(const LogEntry& log_entry) const {
  const auto [begin, end] = prepared_.equal_range(log_entry.index);
  const auto match = std::find_if(
      begin, end, [&](const auto& item) { return item.second->position.term == log_entry.term; });
  return match != end ? match->second : nullptr;
}

std::shared_ptr<const cluster_pb::Entry> EntryApplier::apply_to_copy(const LogEntry& log_entry,
                                                                     ClusterState& state) const {
  if (const PreparedEntryPointer prepared = find_prepared_entry(log_entry)) {
    state = prepared->state;
    return {prepared, &prepared->entry};
  }
  auto entry = std::make_shared<const cluster_pb::Entry>(decode_entry(log_entry));
  check_commands_are_known(log_entry.index, *entry);
  state.apply(log_entry.index, *entry);
  return entry;
}

EventList EntryApplier::apply_entries(std::span<const LogEntryPointer> log_entries,
                                      const EntryVisitor& visit,
                                      const EntryPredicate& is_observed) {
  EventList events;
  for (const LogEntryPointer& log_entry : log_entries) {
    QFENCE_CHECK(log_entry->index == position_.index.get_next(),
                 "entry index={} must follow the applied index={}", log_entry->index,
                 position_.index);
    const PreparedEntryPointer prepared = find_prepared_entry(*log_entry);
    const cluster_pb::Entry decoded =
        prepared != nullptr ? cluster_pb::Entry() : decode_entry(*log_entry);
    const cluster_pb::Entry& entry = prepared != nullptr ? prepared->entry : decoded;
    check_commands_are_known(log_entry->index, entry);
    std::optional<ClusterState> before;
    if (is_observed && is_observed(entry)) {
      before = state_;
    }
    if (prepared != nullptr) {
      QFENCE_PROBE("node_prepared_entry_applied");
      state_ = prepared->state;
    }
    ApplyResult result =
        prepared != nullptr ? std::move(prepared->result) : state_.apply(log_entry->index, entry);
    position_ = {log_entry->term, log_entry->index};
    visit(*log_entry, entry, result,
          before ? std::make_shared<const AppliedChange>(
                       AppliedChange{std::move(*before), state_, result.changed_vms})
                 : nullptr);
    append_events(std::move(result.events), events);
  }
  return events;
}

}  // namespace qfence

#include "core/log/entry_applier.h"

#include <optional>
#include <utility>

#include "base/check.h"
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

void EntryApplier::install_snapshot(const Snapshot& snapshot) {
  Result<ClusterState> state = ClusterState::decode_snapshot(snapshot.payload);
  QFENCE_CHECK(state.has_value(), "snapshot at index={}: {}", snapshot.position.index,
               state.error().message);
  state_ = std::move(*state);
  position_ = snapshot.position;
}

EventList EntryApplier::apply_entries(std::span<const LogEntryPointer> log_entries,
                                      const EntryVisitor& visit,
                                      const EntryPredicate& is_observed) {
  EventList events;
  for (const LogEntryPointer& log_entry : log_entries) {
    QFENCE_CHECK(log_entry->index == position_.index.get_next(),
                 "entry index={} must follow the applied index={}", log_entry->index,
                 position_.index);
    const cluster_pb::Entry entry = decode_entry(*log_entry);
    check_commands_are_known(log_entry->index, entry);
    std::optional<ClusterState> before;
    if (is_observed && is_observed(entry)) {
      before = state_;
    }
    ApplyResult result = state_.apply(log_entry->index, entry);
    position_ = {log_entry->term, log_entry->index};
    visit(*log_entry, entry, result,
          before ? std::make_shared<const AppliedChange>(
                       AppliedChange{std::move(*before), state_, result.changed_vms})
                 : nullptr);
    std::ranges::move(result.events, std::back_inserter(events));
  }
  return events;
}

}  // namespace qfence

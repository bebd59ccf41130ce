#include "core/raft/stored_state.h"

namespace qfence {

std::uint32_t get_feature_version(const WriteBatch& batch) {
  std::uint32_t version =
      batch.snapshot ? batch.snapshot->configuration.configuration.feature_version : 0;
  for (const LogEntryPointer& entry : batch.entries) {
    version = std::max(version, entry->configuration ? entry->configuration->feature_version : 0);
  }
  return version;
}

void apply_write_batch(StoredState& state, const WriteBatch& batch) {
  state.hard_state = batch.hard_state;
  if (batch.snapshot) {
    state.snapshot = batch.snapshot;
    std::erase_if(state.entries, [&](const LogEntryPointer& entry) {
      return entry->index <= batch.snapshot->position.index;
    });
  }
  while (!state.entries.empty() && state.entries.back()->index >= batch.first_index) {
    state.entries.pop_back();
  }
  state.entries.insert(state.entries.end(), batch.entries.begin(), batch.entries.end());
}

StoredState make_founding_state(Configuration configuration, std::string payload, LogIndex index) {
  std::ranges::sort(configuration.voters);
  const LogPosition position{kFoundingTerm, index};
  return {
      .hard_state = {.term = position.term, .commit_index = index, .trust = DiskTrust::kUnverified},
      .snapshot = std::make_shared<const Snapshot>(
          Snapshot{position, {position, std::move(configuration)}, std::move(payload)})};
}

}  // namespace qfence

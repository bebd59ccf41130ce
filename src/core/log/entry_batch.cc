#include "core/log/entry_batch.h"

#include <array>
#include <boost/container/static_vector.hpp>

#include "core/log/entry_codec.h"
#include "core/state/prefetch.h"

namespace qfence {
namespace {

using boost::container::static_vector;
using DecodedEntries = static_vector<const cluster_pb::Entry*, kPrefetchCommandCount>;

// Holds kPrefetchCommandCount typical requests.
constexpr std::size_t kArenaBlockBytes = 16'384;

// Decodes at least one of `log_entries`, and prefetches the records of the decoded ones.
DecodedEntries decode_prefix(std::span<const LogEntryPointer> log_entries,
                             const ClusterState& state, google::protobuf::Arena& arena) {
  DecodedEntries entries;
  static_vector<const cluster_pb::Command*, 2 * kPrefetchCommandCount> commands;
  for (const LogEntryPointer& log_entry : log_entries) {
    const cluster_pb::Entry& entry = *entries.emplace_back(&decode_entry(*log_entry, arena));
    // ClusterState::apply() prefetches for a longer entry.
    if (const std::span added(entry.commands().data(), entry.commands_size());
        added.size() <= kPrefetchCommandCount) {
      commands.insert(commands.end(), added.begin(), added.end());
    }
    if (std::max(entries.size(), commands.size()) >= kPrefetchCommandCount ||
        arena.SpaceAllocated() > kArenaBlockBytes) {
      break;
    }
  }
  prefetch_records(state, {commands.data(), commands.size()});
  return entries;
}

// The entries arrived one round before their commit, so they have left the cache too.
void prefetch_payloads(std::span<const LogEntryPointer> log_entries) {
  constexpr std::size_t kMaxPrefetchedBytes = 128;
  for (const LogEntryPointer& log_entry :
       log_entries.first(std::min(log_entries.size(), kPrefetchCommandCount))) {
    prefetch_bytes(log_entry->payload.data(),
                   std::min(log_entry->payload.size(), kMaxPrefetchedBytes));
  }
}

}  // namespace

EventList apply_entry_batch(std::span<const LogEntryPointer> log_entries, ClusterState& state,
                            const EntryVisitor& visit) {
  ApplyResult result;
  while (!log_entries.empty()) {
    prefetch_payloads(log_entries);
    alignas(std::max_align_t) std::array<char, kArenaBlockBytes> initial_block;
    google::protobuf::Arena arena(initial_block.data(), initial_block.size());
    for (const cluster_pb::Entry* entry : decode_prefix(log_entries, state, arena)) {
      const LogEntry& log_entry = *log_entries.front();
      result = state.apply(log_entry.index, *entry, std::move(result));
      visit(log_entry, *entry, result);
      log_entries = log_entries.subspan(1);
    }
  }
  return std::move(result.events);
}

}  // namespace qfence

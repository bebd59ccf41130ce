#pragma once

#include <vector>

#include "core/raft/raft_types.h"
#include "core/state/cluster_state.h"

namespace qfence {

// Consecutive entries that were applied to a copy of the state before their commit.
struct PreparedBatch {
  struct Entry {
    cluster_pb::Entry header;  // Only the fields that identify a request.
    ApplyResult result;
  };

  std::vector<Entry> entries;
  // Logs that agree on this position agree on all of `entries`, and on all earlier ones.
  LogPosition last_position;
  ClusterState state;  // At last_position.

  void add_entry(LogPosition position, const cluster_pb::Entry& entry, ApplyResult result) {
    cluster_pb::Entry& header = entries.emplace_back(Entry{.result = std::move(result)}).header;
    header.set_origin_boot(entry.origin_boot());
    header.set_request_id(entry.request_id());
    last_position = position;
  }
  LogIndex get_first_index() const {
    return LogIndex(last_position.index.get_value() + 1 - entries.size());
  }
};

}  // namespace qfence

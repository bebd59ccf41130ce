#pragma once

#include "base/check.h"
#include "cluster/cluster.pb.h"
#include "raft/raft_types.h"

namespace qfence {

// Raft's own barrier entries decode to an entry without commands.
inline cluster_pb::Entry decode_entry(const LogEntry& log_entry) {
  cluster_pb::Entry entry;
  const bool is_valid = entry.ParseFromString(log_entry.payload);
  QFENCE_CHECK(is_valid, "log entry index={} cannot be decoded", log_entry.index);
  return entry;
}

}  // namespace qfence

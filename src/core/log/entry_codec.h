#pragma once

// The payloads of log entries. The leader sends each one to every voter, so a large
// payload is one compressed frame (compression.h).

#include <string>

#include "core/raft/raft_types.h"
#include "core/state/cluster.pb.h"

namespace qfence {

std::string encode_entry(const cluster_pb::Entry& entry);
// Raft's own empty entries decode to an entry without commands.
cluster_pb::Entry decode_entry(const LogEntry& log_entry);

}  // namespace qfence

#pragma once

#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "core/agent/instance_command.h"
#include "core/log/applied_change.h"
#include "core/state/cluster.pb.h"
#include "core/state/preconditions.h"
#include "core/state/state_data.h"

namespace qfence {

// The transport may lose, duplicate, delay and reorder messages.
struct PeerMessage {
  HostId to;
  std::string bytes;
  // Keep a stream to `to` open and working, so that a large message never waits for a handshake.
  bool maintains_stream = false;
};

struct ChangeRequest {
  cluster_pb::Command command;  // An operator command.
  std::string actor;
  std::string idempotency_key;                                 // Optional.
  std::uint32_t added_host_feature_version = kFeatureVersion;  // For AddHost.
  Preconditions preconditions;
  // The outcome needs an AppliedChange, which duplicates the records that the entry changes.
  bool is_observed = false;
  // If set, it replaces `command`. See request_compression.h.
  std::string compressed_inventory;
};

struct RequestOutcome {
  RequestId id;
  // After any error except ErrorCode::kUnknownOutcome, the change never takes effect.
  Status status;
  LogIndex revision;
  AppliedChangePointer change;  // Set if the entry of an observed request was applied.
};

}  // namespace qfence

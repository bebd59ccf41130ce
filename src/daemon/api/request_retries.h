#pragma once

// Recognizes the retry of a request by its idempotency key and its hash.

#include <cstdint>
#include <optional>

#include "core/state/cluster_state.h"
#include "core/state/request_log.h"
#include "daemon/api/route.h"

namespace qfence {

// Only the commands that replace a whole definition take an Idempotency-Fingerprint.
bool has_fingerprint(const RouteCall& call, const cluster_pb::Command& command);

// The hash of the call's Idempotency-Fingerprint, or else of `command`.
std::uint64_t compute_request_hash(const RouteCall& call, const cluster_pb::Command& command);

// The outcome of the same request with the same key, if `state` has recorded one.
std::optional<RecordedOutcome> find_retry_outcome(const ClusterState& state, const RouteCall& call,
                                                  const cluster_pb::Command& command);

}  // namespace qfence

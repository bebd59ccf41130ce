#pragma once

// The payloads of snapshots. From feature version 3, a state of several segments has one compressed
// frame for each (compression.h), so that storing it does not hold up the log on the same disk.

#include <string>
#include <string_view>

#include "base/loop_runner.h"
#include "core/state/cluster_state.h"

namespace qfence {

std::string encode_snapshot_payload(const ClusterState& state);
Result<ClusterState> decode_snapshot_payload(std::string_view payload, const LoopRunner& run_loop);

}  // namespace qfence

#pragma once

// An encoded snapshot is a sequence of protobuf fields. A segment is a run of whole fields, so it
// is encoded, compressed and decoded by itself, and no buffer needs to hold the whole state.

#include <functional>
#include <string>
#include <string_view>

#include "base/loop_runner.h"
#include "core/state/cluster_state.h"

namespace qfence {

// A segment ends with the first record that reaches this size.
inline constexpr std::size_t kSnapshotSegmentBytes = std::size_t{4} << 20;

// Passes each segment of ClusterState::encode_snapshot() to `consume`, and returns the last one,
// which may be empty. Without `consume`, there is only one.
std::string encode_snapshot_segments(const ClusterState& state,
                                     const std::function<void(std::string_view)>& consume);

// Returns the segment with `index`, which may be stored in `buffer`. Must be thread-safe.
using SegmentReader =
    std::function<Result<std::string_view>(std::size_t index, std::string& buffer)>;
Result<ClusterState> decode_snapshot_segments(std::size_t segment_count,
                                              const SegmentReader& read_segment,
                                              const LoopRunner& run_loop);
// Splits the result of ClusterState::encode_snapshot(), and decodes the segments.
Result<ClusterState> decode_whole_snapshot(std::string_view bytes, const LoopRunner& run_loop);

}  // namespace qfence

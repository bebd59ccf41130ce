#include "core/log/snapshot_codec.h"

#include "core/log/compression.h"
#include "core/state/snapshot_segments.h"

namespace qfence {

std::string encode_snapshot_payload(const ClusterState& state) {
  if (!state.has_feature_version(3)) {
    return state.encode_snapshot();
  }
  std::string payload;
  std::string last_segment = encode_snapshot_segments(
      state, [&](std::string_view segment) { append_compressed_frame(segment, payload); });
  if (payload.empty()) {
    return last_segment;
  }
  append_compressed_frame(last_segment, payload);
  return payload;
}

Result<ClusterState> decode_snapshot_payload(std::string_view payload, const LoopRunner& run_loop) {
  if (!is_compressed(payload)) {
    return decode_whole_snapshot(payload, run_loop);
  }
  const Result<std::vector<std::string_view>> frames = split_frames(payload);
  QFENCE_RETURN_IF_ERROR(frames);
  return decode_snapshot_segments(
      frames->size(),
      [&](std::size_t index, std::string& buffer) {
        return decompress_frame((*frames)[index], buffer);
      },
      run_loop);
}

}  // namespace qfence

#include "core/routing/request_compression.h"

#include "core/log/compression.h"

namespace qfence {

void compress_large_inventory(const ClusterState& state, ChangeRequest& request,
                              std::size_t max_bytes) {
  if (state.has_feature_version(3) && request.command.has_apply_vms() &&
      request.command.ByteSizeLong() > max_bytes) {
    append_compressed_frame(request.command.SerializeAsString(), request.compressed_inventory);
    request.command.Clear();
  }
}

Result<cluster_pb::Command> decompress_inventory(std::string_view bytes) {
  std::string buffer;
  const Result<std::string_view> encoded = decompress_frame(bytes.substr(1), buffer);
  QFENCE_RETURN_IF_ERROR(encoded);
  cluster_pb::Command command;
  if (!command.ParseFromString(buffer) || !command.has_apply_vms()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the request is no inventory, or contains text that is not UTF-8");
  }
  return command;
}

}  // namespace qfence

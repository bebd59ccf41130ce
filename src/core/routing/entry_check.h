#pragma once

#include <algorithm>

#include "base/result.h"
#include "core/state/cluster.pb.h"

namespace qfence {

// Protobuf serializes a string that is not UTF-8, but refuses to parse it. A replica aborts at an
// entry that it cannot parse, and again at each restart.
template <typename Message>
Status check_decodable(const Message& message) {
  if (!Message().ParseFromString(message.SerializeAsString())) {
    return make_error(ErrorCode::kInvalidArgument, "the request contains text that is not UTF-8");
  }
  return {};
}

// For internal commands, so that one of them cannot block the others of its entry.
inline void remove_undecodable_commands(cluster_pb::Entry& entry) {
  auto& commands = *entry.mutable_commands();
  commands.erase(std::remove_if(commands.begin(), commands.end(),
                                [](const auto& command) { return !check_decodable(command); }),
                 commands.end());
}

}  // namespace qfence

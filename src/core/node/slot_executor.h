#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "core/routing/node.pb.h"
#include "core/state/cluster_state.h"

namespace qfence {

// Passes the slot requests of a leader, which may be this host, to this host's storage helpers. A
// request of a deposed leader is harmless: the log decides whether a mark has any effect.
class SlotExecutor {
 public:
  SlotExecutor(HostId self, std::uint32_t shard_count) : self_(self), shard_count_(shard_count) {}

  void handle_request(HostId leader, const node_pb::SlotRequest& request,
                      const ClusterState& state);
  // Returns false if `reply` answers another component's request.
  bool handle_storage_reply(const storage_pb::Reply& reply);

  std::vector<storage_pb::Request> take_storage_requests() {
    return std::exchange(storage_requests_, {});
  }
  std::vector<std::pair<HostId, node_pb::SlotReply>> take_replies() {
    return std::exchange(replies_, {});
  }

 private:
  // Apart from the ids of DatastoreAgent and ClaimGuard.
  static constexpr std::uint64_t kFirstRequestId = std::uint64_t{1} << 62;

  HostId self_;
  std::uint32_t shard_count_;
  std::uint64_t next_request_id_ = kFirstRequestId;
  // By storage request. Each reply has only its term and id.
  std::map<std::uint64_t, std::pair<HostId, node_pb::SlotReply>> pending_;
  std::vector<storage_pb::Request> storage_requests_;
  std::vector<std::pair<HostId, node_pb::SlotReply>> replies_;
};

}  // namespace qfence

#pragma once

#include <vector>

#include "core/raft/raft_node.h"
#include "core/routing/node.pb.h"
#include "core/routing/node_types.h"

namespace qfence {

// A rack's relay: splits the leader's bundles, and combines the rack's messages to the leader.
class RackRelay {
 public:
  RackRelay(HostId self, const RaftNode& raft) : self_(self), raft_(raft) {}

  // One message for each item, possibly also for this host.
  std::vector<PeerMessage> split_bundle(HostId leader, const node_pb::Bundle& bundle);
  // item.host() is the leader.
  void collect_item(HostId follower, node_pb::BundleItem item, MonotonicTime now);
  std::vector<PeerMessage> take_messages(MonotonicTime now);
  MonotonicTime get_next_wakeup() const { return flush_time_; }

 private:
  void flush_collected_items();

  HostId self_;
  const RaftNode& raft_;
  HostId collected_leader_;
  node_pb::Envelope collected_;
  int forwarded_count_ = 0;  // The items of the latest bundle from a leader.
  MonotonicTime flush_time_ = MonotonicTime::max();
  std::vector<PeerMessage> messages_;
};

}  // namespace qfence

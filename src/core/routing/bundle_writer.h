#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "core/raft/raft_io.h"
#include "core/routing/node.pb.h"
#include "core/routing/node_types.h"

namespace qfence {

// Collects a leader's messages into one bundle for each rack relay. A bundle holds each distinct
// batch of entries or snapshot chunk once.
class BundleWriter {
 public:
  // `envelope` lacks `payload`, which may be null.
  void add_envelope(HostId relay, HostId follower, const node_pb::Envelope& envelope,
                    const PayloadPointer& payload);
  void flush_bundles(std::vector<PeerMessage>& messages);

 private:
  struct PendingBundle {
    node_pb::Envelope envelope;
    std::vector<PayloadPointer> payloads;  // In the order of the bundle's.
  };

  std::map<HostId, PendingBundle> bundles_;
};

// The encoded envelope for item.host(), which names `leader` as its origin.
std::string unbundle_envelope(const node_pb::Bundle& bundle, const node_pb::BundleItem& item,
                              HostId leader);

}  // namespace qfence

#include "core/routing/bundle_writer.h"

#include <algorithm>
#include <utility>

#include "core/raft/raft_codec.h"

namespace qfence {

void BundleWriter::add_envelope(HostId relay, HostId follower, const node_pb::Envelope& envelope,
                                const PayloadPointer& payload) {
  PendingBundle& pending = bundles_[relay];
  node_pb::Bundle& bundle = *pending.envelope.mutable_fan_out();
  node_pb::BundleItem& item = *bundle.add_items();
  item.set_host(follower.get_value());
  envelope.SerializeToString(item.mutable_envelope());
  item.set_is_probe(envelope.has_path_probe_ns());
  if (!payload) {
    return;
  }
  const auto index = std::ranges::find(pending.payloads, payload) - pending.payloads.begin();
  item.set_payload_number(index + 1);
  if (index == std::ssize(pending.payloads)) {
    pending.payloads.push_back(payload);
    node_pb::Envelope suffix;
    if (envelope.raft().has_snapshot_request()) {
      suffix.mutable_raft()->mutable_snapshot_request();
    }
    insert_payload(payload, *suffix.mutable_raft());
    suffix.SerializeToString(bundle.add_payloads());
  }
}

void BundleWriter::flush_bundles(std::vector<PeerMessage>& messages) {
  for (const auto& [relay, pending] : std::exchange(bundles_, {})) {
    messages.push_back({relay, pending.envelope.SerializeAsString(), true});
  }
}

// Protobuf merges concatenated messages, so the relay decodes neither part.
std::string unbundle_envelope(const node_pb::Bundle& bundle, const node_pb::BundleItem& item,
                              HostId leader) {
  node_pb::Envelope prefix;
  prefix.set_bundle_origin(leader.get_value());
  std::string bytes = prefix.SerializeAsString() + item.envelope();
  if (item.payload_number() != 0 &&
      std::cmp_less_equal(item.payload_number(), bundle.payloads_size())) {
    bytes += bundle.payloads(static_cast<int>(item.payload_number() - 1));
  }
  return bytes;
}

}  // namespace qfence

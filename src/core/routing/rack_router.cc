#include "core/routing/rack_router.h"

#include <algorithm>
#include <utility>

#include "core/raft/raft_codec.h"

namespace qfence {
namespace {

std::optional<node_pb::Envelope> decode_envelope(std::string_view bytes) {
  node_pb::Envelope envelope;
  if (!envelope.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return std::nullopt;
  }
  return envelope;
}

bool is_leader_request(const node_pb::Envelope& envelope) {
  return envelope.raft().has_append_request() || envelope.raft().has_snapshot_request();
}

bool is_follower_request(const node_pb::Envelope& envelope) {
  return envelope.has_proposal() || envelope.raft().has_read_request();
}

}  // namespace

RackRouter::RackRouter(HostId self, const RaftNode& raft, const RackRelayOptions& options,
                       Router& router)
    : self_(self), raft_(raft), options_(options), router_(router), relay_(self, raft) {}

void RackRouter::group_followers(const ClusterState& state, MonotonicTime now) {
  if (!paths_) {
    paths_.emplace(self_, raft_, options_);
  }
  paths_->group_followers(state, now);
}

void RackRouter::send_raft_message(RaftMessage message, node_pb::Envelope envelope,
                                   MonotonicTime now) {
  const PathChoice path = paths_ ? paths_->choose_path(message, now) : PathChoice();
  *envelope.mutable_raft() = std::move(message.message);
  if (path.relay.is_set()) {
    bundles_.add_envelope(path.relay, message.to, envelope, message.payload);
    return;
  }
  if (path.probed_relay.is_set()) {
    node_pb::Envelope probe;
    probe.set_path_probe_ns(now.time_since_epoch().count());
    bundles_.add_envelope(path.probed_relay, message.to, probe, nullptr);
  }
  insert_payload(message.payload, *envelope.mutable_raft());
  if (paths_) {
    router_.send_envelope(message.to, std::move(envelope), path.maintains_stream, now);
  } else {
    send_envelope(message.to, std::move(envelope), now);
  }
}

void RackRouter::send_envelope(HostId to, node_pb::Envelope envelope, MonotonicTime now) {
  if (to == relayed_leader_ &&
      (is_follower_request(envelope) || envelope.raft().has_append_response())) {
    send_to_leader(to, rack_relay_, envelope, now);
  } else {
    router_.send_envelope(to, std::move(envelope), false, now);
  }
}

std::vector<ReceivedEnvelope> RackRouter::receive_message(HostId from, std::string_view bytes,
                                                          MonotonicTime now) {
  if (std::optional<node_pb::Envelope> envelope = decode_envelope(bytes)) {
    receive_envelope(from, std::move(*envelope), now);
  }
  for (const auto& [origin, envelope] : received_) {
    if (paths_ && envelope.raft().has_append_response()) {
      paths_->record_contact(origin, now);
    }
  }
  return std::exchange(received_, {});
}

void RackRouter::receive_envelope(HostId from, node_pb::Envelope envelope, MonotonicTime now) {
  if (envelope.has_fan_out()) {
    forward_bundle(from, envelope.fan_out(), now);
  } else if (envelope.bundle_origin() != 0) {
    receive_forwarded_envelope(from, std::move(envelope), now);
  } else if (envelope.has_for_leader()) {
    relay_.collect_item(from, std::move(*envelope.mutable_for_leader()), now);
  } else if (envelope.has_fan_in()) {
    receive_collected_items(envelope.fan_in(), now);
  } else if (auto received = router_.receive_envelope(from, std::move(envelope), now)) {
    if (received->origin == relayed_leader_ && is_leader_request(received->envelope)) {
      relayed_leader_ = {};
    }
    received_.push_back(std::move(*received));
  }
}

void RackRouter::forward_bundle(HostId leader, const node_pb::Bundle& bundle, MonotonicTime now) {
  for (PeerMessage& message : relay_.split_bundle(leader, bundle)) {
    if (message.to != self_) {
      messages_.push_back(std::move(message));
    } else if (std::optional<node_pb::Envelope> envelope = decode_envelope(message.bytes)) {
      receive_forwarded_envelope(self_, std::move(*envelope), now);
    }
  }
}

void RackRouter::receive_forwarded_envelope(HostId relay, node_pb::Envelope envelope,
                                            MonotonicTime now) {
  const HostId leader(envelope.bundle_origin());
  if (envelope.has_path_probe_ns()) {
    node_pb::Envelope echo;
    echo.set_path_echo_ns(envelope.path_probe_ns());
    send_to_leader(leader, relay, echo, now);
    return;
  }
  if (is_leader_request(envelope)) {
    relayed_leader_ = leader;
    rack_relay_ = relay;
  }
  received_.push_back({leader, std::move(envelope)});
}

void RackRouter::send_to_leader(HostId leader, HostId relay, const node_pb::Envelope& envelope,
                                MonotonicTime now) {
  node_pb::Envelope wrapper;
  node_pb::BundleItem& item = *wrapper.mutable_for_leader();
  item.set_host(leader.get_value());
  envelope.SerializeToString(item.mutable_envelope());
  item.set_is_urgent(is_follower_request(envelope));
  if (relay == self_) {
    relay_.collect_item(self_, std::move(item), now);
  } else {
    messages_.push_back({relay, wrapper.SerializeAsString()});
  }
}

void RackRouter::receive_collected_items(const node_pb::Bundle& bundle, MonotonicTime now) {
  received_.reserve(bundle.items_size());
  for (const node_pb::BundleItem& item : bundle.items()) {
    std::optional<node_pb::Envelope> envelope = decode_envelope(item.envelope());
    if (!envelope || !paths_) {
      continue;
    }
    const HostId follower(item.host());
    if (envelope->has_path_echo_ns()) {
      paths_->confirm_path(follower, MonotonicTime(Duration(envelope->path_echo_ns())), now);
      continue;
    }
    if (envelope->raft().has_append_response()) {
      router_.record_response(follower);
      const Duration send_time(envelope->raft().tag().send_time_ns());
      paths_->confirm_path(follower, MonotonicTime(send_time), now);
    }
    received_.push_back({follower, std::move(*envelope)});
  }
}

std::vector<PeerMessage> RackRouter::take_messages(MonotonicTime now) {
  std::ranges::move(relay_.take_messages(now), std::back_inserter(messages_));
  bundles_.flush_bundles(messages_);
  std::ranges::move(router_.take_messages(), std::back_inserter(messages_));
  return std::exchange(messages_, {});
}

}  // namespace qfence

#include "core/routing/rack_relay.h"

#include <algorithm>
#include <utility>

#include "base/instrumentation.h"
#include "core/routing/bundle_writer.h"

namespace qfence {
namespace {

// How long a relay waits for the rest of its rack's responses.
constexpr Duration kMinCollectionDelay = 500us;
constexpr Duration kCollectionDelayPerVoter = 5us;

}  // namespace

std::vector<PeerMessage> RackRelay::split_bundle(HostId leader, const node_pb::Bundle& bundle) {
  QFENCE_PROBE("node_bundle_forwarded");
  forwarded_count_ = bundle.items_size();
  std::vector<PeerMessage> messages;
  messages.reserve(bundle.items_size());
  for (const node_pb::BundleItem& item : bundle.items()) {
    messages.push_back(
        {HostId(item.host()), unbundle_envelope(bundle, item, leader), !item.is_probe()});
  }
  return messages;
}

void RackRelay::collect_item(HostId follower, node_pb::BundleItem item, MonotonicTime now) {
  if (const HostId leader(item.host()); leader != collected_leader_) {
    flush_collected_items();
    collected_leader_ = leader;
  }
  node_pb::Bundle& bundle = *collected_.mutable_fan_in();
  const auto voter_count = std::ssize(raft_.get_latest_configuration().configuration.voters);
  const bool is_due = item.is_urgent() || bundle.items_size() + 1 >= forwarded_count_;
  flush_time_ =
      std::min(flush_time_,
               is_due ? now : now + kMinCollectionDelay + voter_count * kCollectionDelayPerVoter);
  item.set_host(follower.get_value());
  *bundle.add_items() = std::move(item);
}

void RackRelay::flush_collected_items() {
  if (collected_.has_fan_in() && collected_leader_ != self_) {
    messages_.push_back({collected_leader_, collected_.SerializeAsString()});
  }
  collected_.Clear();
  flush_time_ = MonotonicTime::max();
}

std::vector<PeerMessage> RackRelay::take_messages(MonotonicTime now) {
  if (now >= flush_time_) {
    flush_collected_items();
  }
  return std::exchange(messages_, {});
}

}  // namespace qfence

#pragma once

#include <map>
#include <set>

#include "core/raft/raft_io.h"

namespace qfence {

// Bounds the memory and the duration of one round when many followers catch up at once. The leader
// and each relay have a budget of their own. An unset `relay` stands for the direct path.
class RoundBudget {
 public:
  bool has_capacity(HostId relay, std::size_t max_sender_bytes) const {
    const auto usage = relays_.find(relay);
    return leader_bytes_ < max_sender_bytes &&
           (usage == relays_.end() || usage->second.sent_bytes < max_sender_bytes);
  }

  void add_payload(HostId relay, const PayloadPointer& payload) {
    RelayUsage& usage = relays_[relay];
    usage.sent_bytes += payload->size();
    if (!relay.is_set() || usage.payloads.insert(payload.get()).second) {
      leader_bytes_ += payload->size();
    }
  }

 private:
  struct RelayUsage {
    std::size_t sent_bytes = 0;
    std::set<const std::string*> payloads;  // The leader sends each of these to the relay once.
  };

  std::size_t leader_bytes_ = 0;
  std::map<HostId, RelayUsage> relays_;
};

}  // namespace qfence

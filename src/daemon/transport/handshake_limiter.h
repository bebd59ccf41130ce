#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>

#include "base/ids.h"
#include "base/time.h"

namespace qfence {

// Queues connection attempts, so that only a few handshakes compete for this host's CPU. If all
// 1,000 started at once, each would last long enough to look stalled, and be replaced.
class HandshakeLimiter {
 public:
  void enqueue_peer(HostId peer) { waiting_.push_back(peer); }

  // Returns the next peer to connect to, if a slot is free.
  std::optional<HostId> admit_peer(const std::function<bool(HostId)>& is_connecting,
                                   MonotonicTime now) {
    if (waiting_.empty()) {
      return std::nullopt;
    }
    std::erase_if(start_times_, [&](const auto& slot) {
      return !is_connecting(slot.first) || now - slot.second >= kSlotTimeout;
    });
    if (start_times_.size() >= kSlotCount) {
      return std::nullopt;
    }
    const HostId peer = waiting_.front();
    waiting_.pop_front();
    start_times_[peer] = now;
    return peer;
  }

  // A handshake that takes longer waits for the network, not for the CPU.
  static constexpr Duration kSlotTimeout = 1s;

 private:
  static constexpr std::size_t kSlotCount = 32;

  std::deque<HostId> waiting_;
  std::map<HostId, MonotonicTime> start_times_;
};

}  // namespace qfence

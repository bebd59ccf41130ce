#pragma once

#include <bitset>
#include <vector>

#include "base/ids.h"
#include "simulation/random.h"
#include "simulation/scheduler.h"

namespace qfence {

using HostSet = std::bitset<128>;

inline HostSet make_host_set(const std::vector<HostId>& hosts) {
  HostSet set;
  for (const HostId host : hosts) {
    set.set(host.get_value());
  }
  return set;
}

// Applies to packets from `hosts` to `peers`, and back unless it is one-way.
struct NetworkFault {
  HostSet hosts;
  HostSet peers = ~HostSet();
  bool is_one_way = false;
  std::size_t loss_percent = 100;
  std::size_t duplicate_percent = 0;
  Duration delay{};
  Duration jitter{};  // Drawn for each packet, so it reorders them.
  TrueTime end_time = TrueTime::max();
};

class SimulatedNetwork {
 public:
  SimulatedNetwork(Scheduler& scheduler, Random& random) : scheduler_(scheduler), random_(random) {}

  void add_fault(const NetworkFault& fault) { faults_.push_back(fault); }
  void remove_faults() { faults_.clear(); }

  // Runs `deliver` once for each copy that arrives.
  void send_packet(HostId from, HostId to, Task deliver) {
    std::erase_if(faults_, [&](const NetworkFault& fault) {
      return fault.end_time <= scheduler_.get_time();
    });
    Duration delay = random_.draw_duration(100us, 400us);
    bool is_duplicated = false;
    for (const NetworkFault& fault : faults_) {
      const auto matches = [&](HostId first, HostId second) {
        return fault.hosts[first.get_value()] && fault.peers[second.get_value()];
      };
      if (!matches(from, to) && (fault.is_one_way || !matches(to, from))) {
        continue;
      }
      if (random_.draw_percent(fault.loss_percent)) {
        return;
      }
      delay += fault.delay + random_.draw_duration(0s, fault.jitter);
      is_duplicated |= random_.draw_percent(fault.duplicate_percent);
    }
    // A duplicate can arrive so late that it reaches the recipient's next boot.
    if (is_duplicated) {
      scheduler_.schedule_task(
          delay + random_.draw_duration(0s, random_.draw_percent(50) ? 10ms : 15s), deliver);
    }
    scheduler_.schedule_task(delay, std::move(deliver));
  }

 private:
  Scheduler& scheduler_;
  Random& random_;
  std::vector<NetworkFault> faults_;
};

}  // namespace qfence

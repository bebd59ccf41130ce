#pragma once

#include <bitset>
#include <vector>

#include "base/ids.h"
#include "simulation/random.h"
#include "simulation/scheduler.h"

namespace qfence {

using HostSet = std::bitset<2048>;
using LinkSet = std::bitset<4>;
inline constexpr LinkSet kEveryLink = 0b1111;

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
  LinkSet links = kEveryLink;  // Those on which a packet is lost.

  bool applies_to(HostId from, HostId to) const {
    return (hosts[from.get_value()] && peers[to.get_value()]) ||
           (!is_one_way && hosts[to.get_value()] && peers[from.get_value()]);
  }
};

class SimulatedNetwork {
 public:
  SimulatedNetwork(Scheduler& scheduler, Random& random) : scheduler_(scheduler), random_(random) {}

  void set_link_count(std::size_t link_count) { links_ = (1U << link_count) - 1; }
  bool has_several_links() const { return links_[1]; }
  void add_fault(const NetworkFault& fault) { faults_.push_back(fault); }
  void remove_faults() { faults_.clear(); }
  // Whether a fault loses every packet on some link.
  bool is_cut(HostId from, HostId to) const {
    return std::ranges::any_of(faults_, [&](const NetworkFault& fault) {
      return fault.loss_percent == 100 && fault.end_time > scheduler_.get_time() &&
             fault.applies_to(from, to);
    });
  }

  // Sends on every link. Runs `deliver` with those that did not lose the packet, unless all did,
  // and again for a duplicate.
  template <typename Function>
  void send_packet(HostId from, HostId to, Function deliver) {
    std::erase_if(faults_, [&](const NetworkFault& fault) {
      return fault.end_time <= scheduler_.get_time();
    });
    Duration delay = random_.draw_duration(100us, 400us);
    bool is_duplicated = false;
    LinkSet links = links_;
    for (const NetworkFault& fault : faults_) {
      if (!fault.applies_to(from, to)) {
        continue;
      }
      if (random_.draw_percent(fault.loss_percent)) {
        links &= ~fault.links;
      }
      if (links.none()) {
        return;
      }
      delay += fault.delay + random_.draw_duration(0s, fault.jitter);
      is_duplicated |= random_.draw_percent(fault.duplicate_percent);
    }
    auto task = [deliver = std::move(deliver), links]() mutable { deliver(links); };
    // A duplicate can arrive so late that it reaches the recipient's next boot.
    if (is_duplicated) {
      scheduler_.schedule_task(
          delay + random_.draw_duration(0s, random_.draw_percent(50) ? 10ms : 15s), task);
    }
    scheduler_.schedule_task(delay, std::move(task));
  }

 private:
  Scheduler& scheduler_;
  Random& random_;
  std::vector<NetworkFault> faults_;
  LinkSet links_ = 0b1;
};

}  // namespace qfence

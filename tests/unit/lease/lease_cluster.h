#pragma once

#include <functional>
#include <queue>
#include <random>
#include <set>

#include "core/lease/lease_engine.h"

namespace qfence {

using HostSet = std::set<HostId>;
HostSet make_host_range(std::uint64_t first, std::uint64_t last);

struct LeaseClusterOptions {
  std::uint64_t host_count = 5;
  Duration lease = 8s;
  RenewalMode renewal_mode = RenewalMode::kAllToAll;
  bool pauses_on_lease_loss = false;
  std::uint64_t seed = 1;
  Duration max_wakeup_latency{};  // Each timer of an engine fires late by a random time up to this.
  // Puts every host on the short lease, with the default device.
  std::optional<Duration> failover_delay;
  HostId leader{1};
};

// Lease engines in virtual time, with an ideal watchdog and an ideal log: the leader's decisions
// reach every host's view at once. Aborts if a fence precedes a deadline.
class LeaseCluster {
 public:
  struct Host {
    std::optional<LeaseEngine> engine;  // Empty while the host is down.
    GrantRecord record;                 // Of the previous daemon.
    WatchdogStatus watchdog;
    std::optional<LeaseExtension> lease;
    std::shared_ptr<const LeaseReport> report;
    std::optional<MonotonicTime> revoke_time;
    std::optional<MonotonicTime> fence_time;
    bool has_lost_lease = false;
    MonotonicTime wakeup_time = MonotonicTime::max();
    std::uint64_t datagram_count = 0;  // Sent and received.
  };

  // Returns once every host holds a lease. The hosts' renewal phases are random.
  explicit LeaseCluster(const LeaseClusterOptions& options);

  void advance_time(Duration duration);
  MonotonicTime get_time() const { return now_; }
  const Host& get_host(HostId host) const { return hosts_[host.get_value()]; }
  HostSet get_all_hosts() const { return make_host_range(1, options_.host_count); }
  // The hosts that lost their lease or were revoked.
  HostSet find_disturbed_hosts() const;
  // The collector candidates while no host is revoked.
  std::vector<HostId> find_candidates() const;

  void drop_datagrams(std::function<bool(HostId from, HostId to)> is_dropped);
  void black_out_hosts(const HostSet& hosts);
  void partition_hosts(const HostSet& hosts);
  void heal_network() { is_dropped_ = nullptr; }
  void degrade_network(Duration delay, double loss_fraction);
  // Adds to the delay of degrade_network.
  void delay_datagrams(std::function<Duration(HostId from, HostId to)> get_extra_delay) {
    get_extra_delay_ = std::move(get_extra_delay);
  }
  // Loses the grant record, unlike kill_daemon.
  void crash_host(HostId host);
  void kill_daemon(HostId host);
  void restart_daemon(HostId host);
  void set_watchdog_status(HostId host, const WatchdogStatus& status);
  void set_link_mask(HostId host, HostId peer, std::uint8_t link_mask) {
    hosts_[host.get_value()].engine->set_link_mask(peer, link_mask);
  }
  void set_marks_slots(bool marks_slots) { marks_slots_ = marks_slots; }
  void disarm_hosts(bool is_disarmed = true);
  void change_view(const std::function<void(LeaseView&)>& change);

 private:
  struct Event {
    MonotonicTime time;
    HostId to;
    HostId from;  // Unset for a wakeup.
    std::shared_ptr<const std::string> bytes;

    bool operator<(const Event& other) const { return time > other.time; }
  };

  void publish_view(HostId id);
  static MonotonicTime get_deadline(const Host& host);
  static MonotonicTime get_stop_time(const Host& host);
  void enforce_lease(HostId id);
  void process_output(HostId id);
  void send_datagram(HostId from, LeaseDatagram datagram);
  void commit_decisions(const LeaseReport& report);
  void schedule_wakeup(HostId id, MonotonicTime time);

  LeaseClusterOptions options_;
  std::mt19937_64 random_;
  MonotonicTime now_;
  LeaseView view_;
  std::vector<Host> hosts_;
  std::priority_queue<Event> events_;
  std::function<bool(HostId, HostId)> is_dropped_;
  std::function<Duration(HostId, HostId)> get_extra_delay_;
  Duration delay_ = 1ms;
  double loss_fraction_ = 0;
  bool marks_slots_ = true;
};

}  // namespace qfence

#pragma once

#include "core/lease/peer_health.h"

namespace qfence {

// Judges this host's links by the voters' answers. A link counts only if it works both ways.
class ServiceLinkMonitor {
 public:
  explicit ServiceLinkMonitor(LeaseContext& context);

  void record_datagram(HostId from, const lease_pb::Datagram& datagram, MonotonicTime now);
  void record_leader_timers(const lease_pb::HandoverTimers& timers, MonotonicTime now);
  // Sets the service link fields of `health`.
  void fill_health(lease_pb::HostHealth& health, MonotonicTime now);

 private:
  enum class LinkState { kDown, kUnknown, kUp };
  struct Answer {
    MonotonicTime time = kDistantPast;
    std::uint32_t outbound_down_link_mask = 0;
    MonotonicTime previous_time = kDistantPast;
    bool is_from_collector = false;
  };

  // kDown if voters answer this host, but no majority of them on that link.
  LinkState assess_link(std::uint32_t link, MonotonicTime now) const;
  bool can_prove_link(const Answer& answer) const;

  const LeaseContext& context_;
  HostTable<Answer> answers_;
  HandoverRecord& record_;
  std::optional<MonotonicTime> loss_time_ = context_.start_time;  // The assessment after up_time.
};

// Decides when a host without a service link must hand its VMs over; spec/service_link.pml checks
// the rules. Each host runs the timers of all hosts whose health it receives. The leader also
// stores them with the affected host, so an election does not reset them.
class ServiceLinkTimers {
 public:
  ServiceLinkTimers(LeaseContext& context, const PeerHealth& peers)
      : context_(context), peers_(peers) {}

  // Advances the timers to report.time, and sets the service link fields of report.hosts.
  void update_timers(LeaseReport& report);

 private:
  // Both count the time without the link while a majority has it, since the host last had it.
  struct Timers {
    Duration continuous{};  // An outage of the link everywhere resets it.
    Duration total{};       // Bounds the delay that repeated outages cause.
  };

  void send_timers(HostId host, const Timers& timers);

  LeaseContext& context_;
  const PeerHealth& peers_;
  HostTable<Timers> timers_;
  MonotonicTime update_time_ = kDistantFuture;
};

}  // namespace qfence

#pragma once

#include "core/lease/peer_health.h"

namespace qfence {

// True if this host hears peers, but no majority of the voters on any of the service links.
bool lacks_service_link(const LeaseContext& context);

// Decides when a host without a service link must hand its VMs over; spec/service_link.pml checks
// the rules. Each host runs the timers of all hosts, so an election does not reset them.
class ServiceLinkTimers {
 public:
  ServiceLinkTimers(const LeaseContext& context, const PeerHealth& peers)
      : context_(context), peers_(peers) {}

  // Advances the timers to report.time, and sets the service link fields of report.hosts.
  void update_timers(LeaseReport& report);

 private:
  // Both count the time without the link while a majority has it, since the host last had it.
  struct Timers {
    Duration continuous{};  // An outage of the link everywhere resets it.
    Duration total{};       // Bounds the delay that repeated outages cause.
  };

  const LeaseContext& context_;
  const PeerHealth& peers_;
  HostTable<Timers> timers_;
  MonotonicTime update_time_ = kDistantFuture;
};

}  // namespace qfence

#include "core/lease/service_links.h"

namespace qfence {

bool lacks_service_link(const LeaseContext& context) {
  const LeaseView& view = *context.view;
  const LinkCensus& census = context.link_census;
  // With aggregated rounds a host hears only the collectors, which are a sample of all racks.
  const std::size_t needed_peer_count = context.uses_aggregated_rounds()
                                            ? census.peer_count / 2 + 1
                                            : view.committed.get_majority() - 1;
  return !view.service_links.empty() && census.peer_count > 0 &&
         std::ranges::none_of(view.service_links, [&](std::uint32_t link) {
           return census.peer_counts_by_link.at(link) >= needed_peer_count;
         });
}

void ServiceLinkTimers::update_timers(LeaseReport& report) {
  const LeaseView& view = *context_.view;
  // A longer gap is a stall of this host, during which it observed nothing.
  const Duration elapsed = std::clamp(report.time - std::exchange(update_time_, report.time),
                                      Duration(), 2 * context_.timers.renewal_interval);
  if (view.service_links.empty()) {
    return;
  }
  const std::size_t connected_count =
      std::ranges::count_if(view.committed.voters, [&](HostId host) {
        const lease_pb::HostHealth* health = peers_.find_health(host, report.time);
        return health != nullptr && !health->lacks_service_link();
      });
  const bool is_outage_everywhere = connected_count < view.committed.get_majority();
  for (HostId host{1}; host.get_value() < report.hosts.size(); host = host.get_next()) {
    Timers& timers = timers_[host];
    const lease_pb::HostHealth* health = peers_.find_health(host, report.time);
    if (health != nullptr && !health->lacks_service_link()) {
      timers = {};
    } else if (is_outage_everywhere) {
      timers.continuous = {};
    } else if (health != nullptr) {
      timers.continuous += elapsed;
      timers.total += elapsed;
      LeaseHostReport& host_report = report.hosts[host.get_value()];
      host_report.lacks_service_link = true;
      host_report.is_service_handover_due = timers.continuous >= view.service_link_timeout ||
                                            timers.total >= 2 * view.service_link_timeout;
    }
  }
}

}  // namespace qfence

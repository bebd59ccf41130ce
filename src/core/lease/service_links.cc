#include "core/lease/service_links.h"

namespace qfence {
namespace {

// At least five renewal intervals at any lease.
constexpr Duration kAnswerLifetime = 5s;
// Covers an election. Older timers may have missed an outage of the link everywhere.
constexpr Duration kLeaderTimersLifetime = 10s;

}  // namespace

// The timers pause while the daemon is down, so that time does not count toward their age.
ServiceLinkMonitor::ServiceLinkMonitor(LeaseContext& context)
    : context_(context), record_(context.record.handover) {
  const Duration downtime = context.start_time - context.record.scalars.update_time;
  if (downtime < context.timers.get_usable_lease()) {
    record_.receive_time += downtime;
  }
}

void ServiceLinkMonitor::record_datagram(HostId from, const lease_pb::Datagram& datagram,
                                         MonotonicTime now) {
  // Only these always have one recipient, and therefore a down_link_mask.
  if (datagram.has_grant() || datagram.has_aggregated_grant() || datagram.has_round_grant()) {
    // A link that is down both ways counts again as soon as a packet arrives on it.
    Answer& answer = answers_[from];
    answer = {now, datagram.down_link_mask() & ~context_.down_link_masks.get_value(from),
              answer.time, datagram.has_aggregated_grant()};
  }
}

void ServiceLinkMonitor::record_leader_timers(const lease_pb::HandoverTimers& timers,
                                              MonotonicTime now) {
  record_.receive_time = now;
  record_.continuous = from_milliseconds(timers.continuous_ms());
  record_.total = from_milliseconds(timers.total_ms());
}

void ServiceLinkMonitor::fill_health(lease_pb::HostHealth& health, MonotonicTime now) {
  const LeaseView& view = *context_.view;
  LinkState state = view.service_links.empty() ? LinkState::kUp : LinkState::kDown;
  for (const std::uint32_t link : view.service_links) {
    state = std::max(state, assess_link(link, now));
  }
  state = view.is_from_record ? LinkState::kUnknown : state;
  if (state == LinkState::kUp) {
    record_ = {.up_time = now};
    loss_time_.reset();
    return;
  }
  loss_time_ = loss_time_.value_or(now);
  health.set_lacks_service_link(state == LinkState::kDown);
  health.set_is_service_link_unknown(state == LinkState::kUnknown);
  // Timers that began before up_time belong to an earlier loss.
  if (now - record_.receive_time < kLeaderTimersLifetime &&
      record_.total <= now - record_.up_time + kAnswerLifetime) {
    health.mutable_handover_timers()->set_continuous_ms(to_milliseconds(record_.continuous));
    health.mutable_handover_timers()->set_total_ms(to_milliseconds(record_.total));
  }
}

// A link counts as down only after it has missed two packets. So the first exchange with a voter
// after the loss shows every link as working, and must not end that loss.
bool ServiceLinkMonitor::can_prove_link(const Answer& answer) const {
  return !loss_time_ ||
         answer.previous_time >= (answer.is_from_collector ? context_.start_time : *loss_time_);
}

ServiceLinkMonitor::LinkState ServiceLinkMonitor::assess_link(std::uint32_t link,
                                                              MonotonicTime now) const {
  const LeaseView& view = *context_.view;
  if (view.committed.get_majority() == 1) {
    return LinkState::kUp;
  }
  // After a start, every link counts as working until it has been silent for some seconds, and the
  // first answers may all be from hosts that lack the link.
  if (now - context_.start_time < kAnswerLifetime) {
    return LinkState::kUnknown;
  }
  const auto own_rack_index = view.get_host(context_.options.self).rack_index;
  std::size_t answer_count = 0;
  std::size_t reached_count = 0;
  std::size_t uncertain_count = 0;  // Such as a reached voter whose daemon is restarting.
  bool reaches_other_rack = false;
  for (const HostId voter : view.committed.voters) {
    const Answer& answer = answers_.get_value(voter);
    const Duration age = now - answer.time;
    const std::uint32_t down_link_mask =
        answer.outbound_down_link_mask | context_.down_link_masks.get_value(voter);
    const bool is_reached = (down_link_mask >> link & 1) == 0;
    if (age > kAnswerLifetime || (is_reached && !can_prove_link(answer))) {
      uncertain_count += is_reached && age < context_.timers.get_usable_lease() ? 1 : 0;
      continue;
    }
    ++answer_count;
    if (is_reached) {
      ++reached_count;
      reaches_other_rack |= view.get_host(voter).rack_index != own_rack_index;
    }
  }
  if (reached_count + 1 >= view.committed.get_majority()) {
    return LinkState::kUp;
  }
  if (answer_count == 0 || (!context_.uses_aggregated_rounds() &&
                            reached_count + uncertain_count + 1 >= view.committed.get_majority())) {
    return LinkState::kUnknown;
  }
  // With aggregated rounds only the collectors answer, which are a sample of all racks. One rack
  // can hold half of a small sample; that tie must count for the hosts outside it, and only for
  // them.
  const bool is_down = !context_.uses_aggregated_rounds() ||
                       2 * reached_count + (reaches_other_rack ? 1 : 0) <= answer_count;
  return is_down ? LinkState::kDown : LinkState::kUp;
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
  const std::size_t silent_count = std::ranges::count_if(view.committed.voters, [&](HostId host) {
    return peers_.find_health(host, report.time) == nullptr;
  });
  // A new leader has this until the health of the other hosts arrives.
  const bool may_lack_health =
      is_outage_everywhere && silent_count + connected_count >= view.committed.get_majority();
  // A daemon's restart is no outage, even if the majority with the link needs its host.
  const bool awaits_minority = may_lack_health && view.committed.voters.size() - silent_count >=
                                                      view.committed.get_majority();
  for (HostId host{1}; host.get_value() < report.hosts.size(); host = host.get_next()) {
    Timers& timers = timers_[host];
    const lease_pb::HostHealth* health = peers_.find_health(host, report.time);
    LeaseHostReport& host_report = report.hosts[host.get_value()];
    if (health != nullptr && !may_lack_health &&
        from_milliseconds(health->handover_timers().total_ms()) > timers.total) {
      timers = {from_milliseconds(health->handover_timers().continuous_ms()),
                from_milliseconds(health->handover_timers().total_ms())};
    }
    if (health != nullptr && !health->lacks_service_link() && !health->is_service_link_unknown()) {
      timers = {};
    } else if (is_outage_everywhere) {
      if (!awaits_minority) {
        timers.continuous = {};
      }
    } else if (health != nullptr && health->lacks_service_link()) {
      timers.continuous += elapsed;
      timers.total += elapsed;
      // The link may have returned since the last announcement of a daemon that is down.
      host_report.is_service_handover_due = peers_.has_recent_health(host, report.time) &&
                                            (timers.continuous >= view.service_link_timeout ||
                                             timers.total >= 2 * view.service_link_timeout);
    }
    host_report.has_service_link_report = health != nullptr;
    host_report.is_service_link_unknown = health != nullptr && health->is_service_link_unknown();
    // A loss lasts until the host proves the link, also while its daemon or this one restarts.
    host_report.lacks_service_link = health != nullptr &&
                                     (!is_outage_everywhere || may_lack_health) &&
                                     (health->lacks_service_link() || timers.total > 0s ||
                                      health->handover_timers().total_ms() > 0);
    if (context_.is_leader() && health != nullptr && !may_lack_health && timers.total > 0s) {
      send_timers(host, timers);
    }
  }
}

void ServiceLinkTimers::send_timers(HostId host, const Timers& timers) {
  const Duration limit = 2 * context_.view->service_link_timeout;
  lease_pb::Datagram datagram;
  lease_pb::HandoverTimers& message = *datagram.mutable_handover_timers();
  message.set_continuous_ms(to_milliseconds(std::min(timers.continuous, limit)));
  message.set_total_ms(to_milliseconds(std::min(timers.total, limit)));
  context_.send_datagram({host}, std::move(datagram));
}

}  // namespace qfence

#include "core/lease/service_links.h"

namespace qfence {
namespace {

// At least five renewal intervals at any lease.
constexpr Duration kAnswerLifetime = 5s;
// Covers an election. Older timers may have missed an outage of the link everywhere.
constexpr Duration kLeaderTimersLifetime = 10s;

}  // namespace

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
  leader_timers_ = timers;
  leader_timers_.DiscardUnknownFields();
  leader_timers_time_ = now;
}

void ServiceLinkMonitor::fill_health(lease_pb::HostHealth& health, MonotonicTime now) {
  const LeaseView& view = *context_.view;
  LinkState state = view.service_links.empty() ? LinkState::kUp : LinkState::kDown;
  for (const std::uint32_t link : view.service_links) {
    state = std::max(state, assess_link(link, now));
  }
  state = view.is_from_record ? LinkState::kUnknown : state;
  if (state == LinkState::kUp) {
    up_time_ = now;
    loss_time_.reset();
    leader_timers_time_ = kDistantPast;
    return;
  }
  loss_time_ = loss_time_.value_or(now);
  health.set_lacks_service_link(state == LinkState::kDown);
  health.set_is_service_link_unknown(state == LinkState::kUnknown);
  // Timers that began before up_time_ belong to an earlier loss.
  if (now - leader_timers_time_ < kLeaderTimersLifetime &&
      from_milliseconds(leader_timers_.total_ms()) <= now - up_time_ + kAnswerLifetime) {
    *health.mutable_handover_timers() = leader_timers_;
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
  const auto own_rack_index = view.get_host(context_.options.self).rack_index;
  std::size_t answer_count = 0;
  std::size_t reached_count = 0;
  bool reaches_other_rack = false;
  for (const HostId voter : view.committed.voters) {
    const Answer& answer = answers_.get_value(voter);
    if (now - answer.time > kAnswerLifetime) {
      continue;
    }
    const std::uint32_t down_link_mask =
        answer.outbound_down_link_mask | context_.down_link_masks.get_value(voter);
    const bool is_reached = (down_link_mask >> link & 1) == 0;
    if (is_reached && !can_prove_link(answer)) {
      continue;
    }
    ++answer_count;
    if (is_reached) {
      ++reached_count;
      reaches_other_rack |= view.get_host(voter).rack_index != own_rack_index;
    }
  }
  if (view.committed.get_majority() == 1) {
    return LinkState::kUp;
  }
  // After a start, every link counts as working until it has been silent for some seconds.
  const LinkState working_state = answer_count == 0 || now - context_.start_time < kAnswerLifetime
                                      ? LinkState::kUnknown
                                      : LinkState::kUp;
  if (answer_count == 0 || reached_count + 1 >= view.committed.get_majority()) {
    return working_state;
  }
  // With aggregated rounds only the collectors answer, which are a sample of all racks. One rack
  // can hold half of a small sample; that tie must count for the hosts outside it, and only for
  // them.
  const bool is_down = !context_.uses_aggregated_rounds() ||
                       2 * reached_count + (reaches_other_rack ? 1 : 0) <= answer_count;
  return is_down ? LinkState::kDown : working_state;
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
  // A new leader has this until the health of the other hosts arrives.
  const bool may_lack_health =
      is_outage_everywhere && std::ranges::count_if(
                                  view.committed.voters,
                                  [&](HostId host) {
                                    return peers_.find_health(host, report.time) == nullptr;
                                  }) + connected_count >=
                                  view.committed.get_majority();
  for (HostId host{1}; host.get_value() < report.hosts.size(); host = host.get_next()) {
    Timers& timers = timers_[host];
    const lease_pb::HostHealth* health = peers_.find_health(host, report.time);
    if (health != nullptr && !may_lack_health &&
        from_milliseconds(health->handover_timers().total_ms()) > timers.total) {
      timers = {from_milliseconds(health->handover_timers().continuous_ms()),
                from_milliseconds(health->handover_timers().total_ms())};
    }
    if (health != nullptr && !health->lacks_service_link() && !health->is_service_link_unknown()) {
      timers = {};
    } else if (is_outage_everywhere) {
      timers.continuous = {};
    } else if (health != nullptr && health->lacks_service_link()) {
      timers.continuous += elapsed;
      timers.total += elapsed;
      LeaseHostReport& host_report = report.hosts[host.get_value()];
      host_report.lacks_service_link = true;
      // The link may have returned since the last announcement of a daemon that is down.
      host_report.is_service_handover_due = peers_.has_recent_health(host, report.time) &&
                                            (timers.continuous >= view.service_link_timeout ||
                                             timers.total >= 2 * view.service_link_timeout);
    }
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

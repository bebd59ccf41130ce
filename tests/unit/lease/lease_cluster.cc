#include "unit/lease/lease_cluster.h"

#include <algorithm>
#include <utility>

#include "base/check.h"
#include "core/lease/aggregation/collector_selector.h"

namespace qfence {

HostSet make_host_range(std::uint64_t first, std::uint64_t last) {
  HostSet hosts;
  for (std::uint64_t host = first; host <= last; ++host) {
    hosts.emplace(host);
  }
  return hosts;
}

LeaseCluster::LeaseCluster(const LeaseClusterOptions& options)
    : options_(options), random_(options.seed), hosts_(options.host_count + 1) {
  const HostSet ids = get_all_hosts();
  const LeaseConfiguration configuration{1, Term(1), {ids.begin(), ids.end()}, options.lease};
  view_ = {.may_grant = true,
           .committed = configuration,
           .latest = configuration,
           .longest_lease = options.lease,
           .leader = options.leader,
           .has_leader = true,
           .renewal_mode = options.renewal_mode,
           .pauses_on_lease_loss = options.pauses_on_lease_loss,
           .min_failover_delay = options.failover_delay};
  view_.hosts.assign(hosts_.size(), {Incarnation(1), IncarnationState::kActive});
  std::vector<HostId> join_order = configuration.voters;
  std::ranges::shuffle(join_order, random_);
  for (const HostId id : ids) {
    restart_daemon(id);
  }
  for (const HostId id : join_order) {
    hosts_[id.get_value()].watchdog = {.phase = WatchdogPhase::kBound,
                                       .incarnation = Incarnation(1)};
    publish_view(id);
    advance_time(Duration(random_() % (Duration(2s).count() / options.host_count)));
  }
  advance_time(options.lease / 2);
  if (options.failover_delay) {
    const Duration length = *options.failover_delay + 1500ms;
    change_view([&](LeaseView& view) {
      for (const HostId id : ids) {
        hosts_[id.get_value()].watchdog.short_lease = {SlotGeneration(1), true, length};
        view.hosts[id.get_value()].failover_delay = options.failover_delay;
        view.hosts[id.get_value()].short_lease = length;
      }
    });
  }
}

HostSet LeaseCluster::find_disturbed_hosts() const {
  HostSet hosts = get_all_hosts();
  std::erase_if(
      hosts, [&](HostId id) { return !get_host(id).has_lost_lease && !get_host(id).revoke_time; });
  return hosts;
}

std::vector<HostId> LeaseCluster::find_candidates() const {
  return find_collector_candidates(view_, [&](HostId voter) { return voter != view_.leader; });
}

void LeaseCluster::drop_datagrams(std::function<bool(HostId, HostId)> is_dropped) {
  is_dropped_ = std::move(is_dropped);
}

void LeaseCluster::black_out_hosts(const HostSet& hosts) {
  drop_datagrams(
      [hosts](HostId from, HostId to) { return hosts.contains(from) || hosts.contains(to); });
}

void LeaseCluster::partition_hosts(const HostSet& hosts) {
  drop_datagrams(
      [hosts](HostId from, HostId to) { return hosts.contains(from) != hosts.contains(to); });
}

void LeaseCluster::degrade_network(Duration delay, double loss_fraction) {
  delay_ = delay;
  loss_fraction_ = loss_fraction;
}

void LeaseCluster::kill_daemon(HostId host) {
  Host& entry = hosts_[host.get_value()];
  entry.record = entry.engine->get_record();
  entry.engine.reset();
}

void LeaseCluster::crash_host(HostId host) {
  hosts_[host.get_value()].engine.reset();
  hosts_[host.get_value()].record = {};
}

void LeaseCluster::restart_daemon(HostId host) {
  Host& entry = hosts_[host.get_value()];
  if (entry.engine) {
    kill_daemon(host);
  }
  entry.engine.emplace(LeaseEngineOptions{host, random_()}, now_, entry.record);
  entry.engine->resume_renewals(entry.watchdog, now_);
  publish_view(host);
}

void LeaseCluster::set_watchdog_status(HostId host, const WatchdogStatus& status) {
  hosts_[host.get_value()].watchdog = status;
  publish_view(host);
}

void LeaseCluster::change_view(const std::function<void(LeaseView&)>& change) {
  change(view_);
  for (const HostId id : get_all_hosts()) {
    publish_view(id);
  }
}

void LeaseCluster::disarm_hosts(bool is_disarmed) {
  change_view([&](LeaseView& view) {
    for (LeaseHostView& host : view.hosts) {
      host.may_be_disarmed = is_disarmed;
    }
  });
}

void LeaseCluster::publish_view(HostId id) {
  Host& host = hosts_[id.get_value()];
  if (host.engine) {
    auto view = std::make_shared<LeaseView>(view_);
    view->watchdog = host.watchdog;
    host.engine->handle_view(std::move(view), now_);
    host.engine->set_applied_index(LogIndex(100 + id.get_value()));
    schedule_wakeup(id, now_);
  }
}

void LeaseCluster::schedule_wakeup(HostId id, MonotonicTime time) {
  if (time < get_host(id).wakeup_time) {
    hosts_[id.get_value()].wakeup_time = time;
    events_.push({time, id});
  }
}

void LeaseCluster::advance_time(Duration duration) {
  const MonotonicTime end_time = now_ + duration;
  while (!events_.empty() && events_.top().time <= end_time) {
    const Event event = events_.top();
    events_.pop();
    now_ = std::max(now_, event.time);
    Host& host = hosts_[event.to.get_value()];
    if (!event.from.is_set()) {
      if (event.time != host.wakeup_time) {
        continue;
      }
      host.wakeup_time = MonotonicTime::max();
    }
    if (!host.engine) {
      continue;
    }
    enforce_lease(event.to);
    if (event.from.is_set()) {
      ++host.datagram_count;
      host.engine->handle_datagram(event.from, *event.bytes, now_);
    }
    process_output(event.to);
  }
  now_ = end_time;
}

MonotonicTime LeaseCluster::get_deadline(const Host& host) {
  const ShortLeaseStatus& short_lease = host.watchdog.short_lease;
  return short_lease.is_in_force ? *host.lease->send_time + short_lease.length
                                 : host.lease->deadline;
}

MonotonicTime LeaseCluster::get_stop_time(const Host& host) {
  return get_deadline(host) -
         (host.watchdog.short_lease.is_in_force ? 6s : host.lease->stop_budget);
}

void LeaseCluster::enforce_lease(HostId id) {
  Host& host = hosts_[id.get_value()];
  if (host.watchdog.phase != WatchdogPhase::kLeased || now_ < get_stop_time(host)) {
    return;
  }
  host.has_lost_lease = true;
  if (options_.pauses_on_lease_loss) {
    host.watchdog.phase = WatchdogPhase::kFrozen;
  } else {
    host.watchdog = {
        .phase = WatchdogPhase::kUnbound,
        .abandoned_lease = AbandonedLease{host.lease->incarnation, host.lease->deadline}};
  }
  publish_view(id);
}

void LeaseCluster::process_output(HostId id) {
  Host& host = hosts_[id.get_value()];
  LeaseOutput output = host.engine->take_output(now_);
  QFENCE_CHECK(host.engine->get_next_wakeup() > now_, "host {} would wake up continuously", id);
  const Duration max_latency = options_.max_wakeup_latency;
  const Duration latency(max_latency == 0s ? 0 : random_() % max_latency.count());
  schedule_wakeup(id, host.engine->get_next_wakeup() + latency);
  if (output.extension && (!host.lease || output.extension->deadline > host.lease->deadline)) {
    QFENCE_CHECK(!host.fence_time, "host {} extended its lease after the fence", id);
    host.lease = output.extension;
    if (std::exchange(host.watchdog.phase, WatchdogPhase::kLeased) != WatchdogPhase::kLeased) {
      publish_view(id);
    }
  }
  if (host.watchdog.phase == WatchdogPhase::kLeased) {
    schedule_wakeup(id, get_stop_time(host));
  }
  for (LeaseDatagram& datagram : output.datagrams) {
    send_datagram(id, std::move(datagram));
  }
  if (output.report) {
    host.report = output.report;
    commit_decisions(*output.report);
  }
}

void LeaseCluster::send_datagram(HostId from, LeaseDatagram datagram) {
  const auto bytes = std::make_shared<const std::string>(std::move(datagram.bytes));
  hosts_[from.get_value()].datagram_count += datagram.recipients.size();
  for (const HostId to : datagram.recipients) {
    if (!(is_dropped_ && is_dropped_(from, to)) &&
        !std::bernoulli_distribution(loss_fraction_)(random_)) {
      const Duration extra_delay = get_extra_delay_ ? get_extra_delay_(from, to) : 0s;
      events_.push({now_ + delay_ + extra_delay, to, from, bytes});
    }
  }
}

void LeaseCluster::commit_decisions(const LeaseReport& report) {
  std::vector<FenceableIncarnation> due_fences = report.fenceable;
  std::erase_if(due_fences, [&](const auto& fenceable) { return fenceable.fence_time > now_; });
  const auto marked = marks_slots_ ? report.silent : std::vector<SilentIncarnation>();
  if (report.revocable.empty() && marked.empty() && due_fences.empty()) {
    return;
  }
  change_view([&](LeaseView& view) {
    for (const auto& [id, incarnation, reason] : report.revocable) {
      hosts_[id.get_value()].revoke_time = now_;
      view.hosts[id.get_value()] = {incarnation, IncarnationState::kRevoked, incarnation,
                                    incarnation};
    }
    for (const auto& [id, incarnation] : marked) {
      hosts_[id.get_value()].revoke_time = now_;
      LeaseHostView& host = view.hosts[id.get_value()];
      host.state = IncarnationState::kRevoked;
      host.refused_through = host.reportable_through = incarnation;
      host.is_marked = true;
      host.revoke_index = LogIndex(1);
    }
    for (const FenceableIncarnation& fenceable : due_fences) {
      Host& host = hosts_[fenceable.host.get_value()];
      QFENCE_CHECK(!host.lease || get_deadline(host) + kFenceMargin <= now_,
                   "host {} is fenced before its deadline and the margin", fenceable.host);
      host.fence_time = now_;
      view.hosts[fenceable.host.get_value()].state = IncarnationState::kNone;
    }
  });
}

}  // namespace qfence

#include "core/forecast/launch_model.h"

#include <ranges>

#include "core/forecast/time_spans.h"

namespace qfence {
namespace {

constexpr std::int64_t kAssumedLaunchMs = 1000;
// Fewer concurrent launches do not show the limit of a host's processors.
constexpr std::int64_t kConclusiveLaunchCount = 4;
constexpr std::int64_t kMinRedirectionGainMs = 500;

std::unordered_map<HostId, std::vector<TimeSpan>> collect_launches(const ClusterState& state) {
  std::unordered_map<HostId, std::vector<TimeSpan>> launches;
  for (const Vm& vm : state.get_vms()) {
    for (std::size_t index = 1; index < vm.history.size(); ++index) {
      const VmTransition& start = vm.history[index - 1];
      const VmTransition& end = vm.history[index];
      const bool is_launch = start.cause != VmCause::kAdopted && end.cause != VmCause::kAdopted &&
                             (index < 2 || vm.history[index - 2].state != VmState::kMigrating);
      if (is_launch && start.state == VmState::kStarting && end.state == VmState::kRunning &&
          start.epoch == end.epoch && start.wall_time_ms <= end.wall_time_ms) {
        launches[end.host].push_back({start.wall_time_ms, end.wall_time_ms});
      }
    }
  }
  return launches;
}

// The latest conclusive burst, or else the largest one.
BusyPeriod choose_burst(std::vector<TimeSpan> launches) {
  return std::ranges::max(merge_spans(std::move(launches)), {}, [](const BusyPeriod& burst) {
    return std::pair(std::min(burst.span_count, kConclusiveLaunchCount), burst.begin_ms);
  });
}

}  // namespace

LaunchSpeeds measure_launch_speeds(const ClusterState& state, const HostHealth& health) {
  std::unordered_map<HostId, BusyPeriod> bursts;
  std::vector<std::int64_t> latencies_ms;
  std::vector<std::int64_t> intervals_ms;
  std::vector<std::int64_t> burst_latencies_ms;
  const auto compute_interval_ms = [](const BusyPeriod& burst) {
    return (burst.get_length_ms() - burst.shortest_span_ms) / (burst.span_count - 1);
  };
  for (auto& [host, launches] : collect_launches(state)) {
    const BusyPeriod& burst = bursts[host] = choose_burst(std::move(launches));
    latencies_ms.push_back(burst.shortest_span_ms);
    if (burst.span_count > 1) {
      intervals_ms.push_back(compute_interval_ms(burst));
      burst_latencies_ms.push_back(burst.shortest_span_ms);
    }
  }
  const std::int64_t median_latency_ms =
      compute_quantile_ms(std::move(latencies_ms), 0.5, kAssumedLaunchMs);
  // For a host without a burst. If none has had one, launches count as serial.
  const std::int64_t typical_interval_ms = compute_quantile_ms(std::move(intervals_ms), 0.5, 1);
  const auto typical_latency_ms = std::max<std::int64_t>(
      {1, typical_interval_ms, compute_quantile_ms(std::move(burst_latencies_ms), 0.5, 1)});

  LaunchSpeeds speeds;
  for (const Host& host : state.get_hosts()) {
    const BusyPeriod& burst =
        bursts.try_emplace(host.id, BusyPeriod{.shortest_span_ms = median_latency_ms})
            .first->second;
    speeds.by_host[host.id] = {
        burst.shortest_span_ms,
        burst.span_count > 1 ? compute_interval_ms(burst)
                             : burst.shortest_span_ms * typical_interval_ms / typical_latency_ms};
    if (host.accepts_vms() && !health.unreachable_hosts.contains(host.id)) {
      speeds.destinations.push_back(host.id);
    }
  }
  std::ranges::stable_sort(speeds.destinations, {},
                           [&](HostId id) { return speeds.by_host.at(id).latency_ms; });
  return speeds;
}

LaunchQueues::Queue& LaunchQueues::get_queue(HostId host) {
  const auto [entry, is_new] = queues_.try_emplace(host);
  if (is_new) {
    entry->second.load_ms = speeds_.by_host.at(host).latency_ms;
    hosts_by_load_.emplace(entry->second.load_ms, host);
  }
  return entry->second;
}

HostId LaunchQueues::choose_fastest_host() {
  const std::vector<HostId>& hosts = speeds_.destinations;
  for (; unused_index_ < hosts.size(); ++unused_index_) {
    const HostId host = hosts[unused_index_];
    if (!hosts_by_load_.empty() &&
        hosts_by_load_.begin()->first <= speeds_.by_host.at(host).latency_ms) {
      break;
    }
    if (!failed_hosts_.contains(host)) {
      get_queue(host);
    }
  }
  return hosts_by_load_.begin()->second;
}

HostId LaunchQueues::redirect_start(HostId host) {
  const HostId fastest_host = choose_fastest_host();
  const std::int64_t gain_ms = get_queue(host).load_ms - get_queue(fastest_host).load_ms;
  return gain_ms > kMinRedirectionGainMs ? fastest_host : host;
}

void LaunchQueues::reserve_launch(HostId host) {
  Queue& queue = get_queue(host);
  hosts_by_load_.erase({queue.load_ms, host});
  queue.load_ms += std::max<std::int64_t>(1, speeds_.by_host.at(host).interval_ms);
  hosts_by_load_.emplace(queue.load_ms, host);
}

std::int64_t LaunchQueues::add_launch(HostId host, std::int64_t start_ms) {
  const LaunchSpeed& speed = speeds_.by_host.at(host);
  std::optional<std::int64_t>& end_ms = get_queue(host).end_ms;
  const std::int64_t running_ms =
      std::max(start_ms + speed.latency_ms, end_ms ? *end_ms + speed.interval_ms : 0);
  end_ms = running_ms;
  return running_ms;
}

}  // namespace qfence

#include "core/lease/path_prober.h"

#include <algorithm>

namespace qfence {
namespace {

constexpr Duration kProbeInterval = 47ms;  // No divisor of QEMU's period.
constexpr Duration kWindow = 500ms;
constexpr Duration kMinRoundTripPeriod = 30s;
// QEMU sends the data of each 100 ms in one burst, which can queue for that long.
constexpr Duration kMaxQueueDelay = 100ms;
// A standing queue cannot raise the least round trip beyond this.
constexpr Duration kMaxIdleRoundTrip = 200ms;

}  // namespace

Duration PathProber::Path::get_timeout() const {
  return std::min(std::ranges::min(min_round_trips), kMaxIdleRoundTrip) + kMaxQueueDelay;
}

void PathProber::handle_view() {
  const std::vector<HostId>& hosts = context_.view->probed_hosts;
  std::erase_if(paths_,
                [&](const auto& path) { return std::ranges::count(hosts, path.first) == 0; });
  for (const HostId host : hosts) {
    paths_.try_emplace(host);
  }
}

void PathProber::handle_probe(HostId from, std::uint64_t sequence) {
  lease_pb::Datagram reply;
  reply.set_path_probe_reply(sequence);
  context_.send_datagram({from}, std::move(reply));
}

void PathProber::handle_reply(HostId from, std::uint64_t sequence, MonotonicTime now) {
  const auto entry = paths_.find(from);
  if (entry == paths_.end()) {
    return;
  }
  Path& path = entry->second;
  const auto probe = std::ranges::find_if(
      path.pending_probes, [&](const auto& pending) { return pending.first == sequence; });
  if (probe == path.pending_probes.end()) {
    return;
  }
  const Duration round_trip = now - probe->second;
  path.pending_probes.erase(probe);
  ++(round_trip > path.get_timeout() ? path.window.late_count : path.window.timely_count);
  path.min_round_trips[0] = std::min(path.min_round_trips[0], round_trip);
}

bool PathProber::run_timers(MonotonicTime now) {
  if (paths_.empty() || now < probe_time_) {
    return false;
  }
  probe_time_ = now + kProbeInterval;
  ++sequence_;
  const bool has_window_ended = now >= window_end_;
  window_end_ = has_window_ended ? now + kWindow : window_end_;
  for (auto& [host, path] : paths_) {
    path.window.late_count +=
        std::erase_if(path.pending_probes, [&, timeout = path.get_timeout()](const auto& probe) {
          return now > probe.second + timeout;
        });
    path.pending_probes.emplace_back(sequence_, now);
    if (now - path.period_start >= kMinRoundTripPeriod) {
      path.period_start = now;
      path.min_round_trips = {Duration::max(), path.min_round_trips[0]};
    }
    if (has_window_ended && path.window.timely_count + path.window.late_count > 0) {
      path.sample = std::exchange(path.window, {});
      path.sample.host = host;
      path.sample.end_time = now;
    }
  }
  lease_pb::Datagram probe;
  probe.set_path_probe(sequence_);
  context_.send_datagram(context_.view->probed_hosts, std::move(probe));
  return has_window_ended;
}

std::vector<PathSample> PathProber::list_samples() const {
  std::vector<PathSample> samples;
  for (const auto& [host, path] : paths_) {
    if (path.sample.host.is_set()) {
      samples.push_back(path.sample);
    }
  }
  return samples;
}

}  // namespace qfence

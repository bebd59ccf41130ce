#include "core/routing/rack_paths.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <utility>

#include "base/instrumentation.h"
#include "base/median.h"
#include "core/raft/raft_codec.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxGroupSize = 48;  // A larger rack has several relays.
constexpr Duration kRelayTimeout = 2s;
// A follower that returns catches up through its relay before a probe could confirm that path.
constexpr Duration kReturnGracePeriod = 1500ms;
constexpr std::size_t kMinLargePayloadBytes = 1024;
constexpr Duration kMaxOverloadDelay = 2s;
// A relay sends a copy to each member, so everything behind a payload of this size is late.
constexpr std::size_t kMinBulkPayloadBytes = std::size_t{128} * 1024;
// A direct path gets a stream only after this time, because 1,000 handshakes would overload a
// leader whose paths failed from overload.
constexpr Duration kStreamDelay = 5s;
constexpr Duration kMaxHoldDown = 15s;

}  // namespace

void RackPaths::group_followers(const ClusterState& state, MonotonicTime now) {
  std::unordered_map<HostId, Path> previous_paths = std::exchange(paths_, {});
  groups_.clear();
  direct_count_ = 0;
  if (state.get_hosts().size() < options_.min_voter_count) {
    return;
  }
  std::map<std::string_view, std::vector<HostId>> racks;
  for (const Host& host : state.get_hosts()) {
    if (host.id != self_) {
      racks[host.spec->rack()].push_back(host.id);
    }
  }
  for (const auto& [name, hosts] : racks) {
    if (hosts.size() < options_.min_rack_size) {
      continue;
    }
    const auto group_count = static_cast<std::ptrdiff_t>((hosts.size() - 1) / kMaxGroupSize + 1);
    for (std::ptrdiff_t index = 0; index < group_count; ++index) {
      // Every leader starts with the highest id, so a relay's streams outlast an election.
      add_group({hosts.rbegin() + index * std::ssize(hosts) / group_count,
                 hosts.rbegin() + (index + 1) * std::ssize(hosts) / group_count},
                previous_paths, now);
    }
  }
}

void RackPaths::add_group(std::vector<HostId> members,
                          std::unordered_map<HostId, Path>& previous_paths, MonotonicTime now) {
  for (const HostId member : members) {
    const Path new_path{.contact_time = now, .return_time = now, .usable_time = now};
    Path& path = paths_[member] = previous_paths.try_emplace(member, new_path).first->second;
    path.group_index = groups_.size();
  }
  groups_.push_back({.members = std::move(members), .working_time = now, .sample_time = now});
}

PathChoice RackPaths::choose_path(const RaftMessage& message, MonotonicTime now) {
  const auto found = paths_.find(message.to);
  if (found == paths_.end()) {
    return {};
  }
  Path& path = found->second;
  Group& group = groups_[path.group_index];
  if (now >= group.next_check_time) {
    check_relay(group, now);
  }
  if (path.unconfirmed_since && now - *path.unconfirmed_since > get_response_timeout(group, now)) {
    fail_path(path, now);
    ++group.direct_count;
    ++direct_count_;
  }

  const HostId relay = group.members[group.relay_index];
  if (message.payload && message.payload->size() >= kMinBulkPayloadBytes &&
      (path.is_working || is_in_grace_period(path, now))) {
    // A direct message would overtake the payload, which the follower would then request again.
    path.is_working = true;
    path.unconfirmed_since = path.unconfirmed_since.value_or(now);
    group.bulk_end_time = now + kMaxOverloadDelay;
  }
  if (path.is_working) {
    if (expects_response(message.message) && !path.unconfirmed_since) {
      path.unconfirmed_since = now;
    }
    return {.relay = relay};
  }
  if (message.payload && message.payload->size() >= kMinLargePayloadBytes &&
      relays_large_payloads(path, now)) {
    return {.relay = relay};
  }
  if (!is_responsive(path, now)) {
    return {.maintains_stream = false};
  }
  return {.probed_relay = expects_response(message.message) ? relay : HostId(),
          .maintains_stream = now >= path.usable_time + kStreamDelay};
}

bool RackPaths::is_in_grace_period(const Path& path, MonotonicTime now) const {
  return now < path.return_time + kReturnGracePeriod &&
         raft_.get_round_trip() < get_max_relay_delay();
}

bool RackPaths::relays_large_payloads(const Path& path, MonotonicTime now) const {
  const bool is_overloaded = direct_count_ > options_.max_direct_count;
  return path.is_working || is_in_grace_period(path, now) ||
         (is_overloaded && now < path.usable_time + kStreamDelay);
}

void RackPaths::record_contact(HostId follower, MonotonicTime now) {
  if (const auto found = paths_.find(follower); found != paths_.end()) {
    Path& path = found->second;
    if (!is_responsive(path, now)) {
      path.return_time = path.usable_time = now;
    }
    path.contact_time = now;
  }
}

void RackPaths::confirm_path(HostId follower, MonotonicTime send_time, MonotonicTime now) {
  const auto found = paths_.find(follower);
  if (found == paths_.end() || send_time > now) {
    return;
  }
  Path& path = found->second;
  Group& group = groups_[path.group_index];
  if (follower == group.members[group.relay_index] && send_time > group.sample_time) {
    group.sample_time = send_time;
    group.round_trip = now - send_time;
  }
  if (direct_count_ > options_.max_direct_count &&
      send_time >= now - get_response_timeout(group, now) - kMaxOverloadDelay) {
    path.usable_time = now;
  }
  const bool is_within_timeout = send_time >= now - get_response_timeout(group, now);
  if (!path.is_working) {
    path.is_working = is_within_timeout && path.failure_time <= now - path.hold_down;
  } else if (path.unconfirmed_since && send_time >= *path.unconfirmed_since && is_within_timeout) {
    path.unconfirmed_since.reset();
  }
}

// A delay on the leader's own link affects direct paths as much, and relays then relieve that link.
void RackPaths::update_direct_round_trip() {
  std::vector<Duration> round_trips(groups_.size());
  std::ranges::transform(groups_, round_trips.begin(), &Group::round_trip);
  direct_round_trip_ = compute_median(std::move(round_trips));
}

void RackPaths::check_relay(Group& group, MonotonicTime now) {
  group.next_check_time = now + get_max_relay_delay();
  update_direct_round_trip();
  const auto is_member_responsive = [&](HostId member) {
    return is_responsive(paths_.at(member), now);
  };
  const auto responsive_count = std::ranges::count_if(group.members, is_member_responsive);
  const auto working_count = std::ranges::count_if(
      group.members, [&](HostId member) { return paths_.at(member).is_working; });
  direct_count_ -=
      std::exchange(group.direct_count, std::max(responsive_count, working_count) - working_count);
  direct_count_ += group.direct_count;
  if (2 * working_count >= responsive_count) {
    group.working_time = now;
  }
  if (responsive_count == 0 ||
      (is_member_responsive(group.members[group.relay_index]) &&
       now - group.working_time < kRelayTimeout + 2 * direct_round_trip_)) {
    return;
  }
  QFENCE_PROBE("node_rack_relay_replaced");
  do {
    group.relay_index = (group.relay_index + 1) % group.members.size();
  } while (!is_member_responsive(group.members[group.relay_index]));
  group.working_time = group.sample_time = now;
}

// Each failure loses messages, so a path that fails repeatedly stays unused for longer.
void RackPaths::fail_path(Path& path, MonotonicTime now) {
  QFENCE_PROBE("node_rack_path_failed");
  const bool is_repeated = path.failure_time > now - 2 * kMaxHoldDown;
  path.hold_down = is_repeated ? std::min(kMaxHoldDown, 2 * path.hold_down + 500ms) : Duration();
  path.failure_time = path.usable_time = now;
  path.is_working = false;
  path.unconfirmed_since.reset();
}

bool RackPaths::is_responsive(const Path& path, MonotonicTime now) const {
  return now - path.contact_time < raft_.get_election_timeout();
}

Duration RackPaths::get_response_timeout(const Group& group, MonotonicTime now) const {
  return direct_round_trip_ + get_max_relay_delay() +
         (now < group.bulk_end_time ? kMaxOverloadDelay : 0s);
}

// Shorter than a heartbeat interval, so a dead relay loses one heartbeat and causes no election.
Duration RackPaths::get_max_relay_delay() const { return raft_.get_heartbeat_interval() * 9 / 10; }

}  // namespace qfence

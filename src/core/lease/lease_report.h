#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/time.h"

namespace qfence {

struct LeaseHostReport {
  Duration silence{};  // Since it was last heard, here or by a voter that relayed its health.
  bool is_unreachable = false;  // `silence` has reached LeaseTimers::unreachable_timeout.
  bool is_reached = false;      // It is one of LeaseReport::reached_voter_count, if it is a voter.
  // Not heard; it counts as not silent only because this daemon just started or resumed, or it just
  // joined.
  bool is_presumed_alive = false;
  // It announced that no majority has answered it for silence_timeout, so it can get no lease.
  bool lacks_quorum = false;
  bool lacks_lease = false;  // Its last heartbeat said so, and it is not waiting for its first one.
  // It holds a lease, and no renewal was overdue within the last quarter of a lease.
  bool is_renewal_on_time = false;
  // It reaches no majority on any service link, while a majority of the voters does.
  bool lacks_service_link = false;
  bool has_service_link_report = false;  // The view names service links, and its health is known.
  bool is_service_link_unknown = false;  // It says so, as after its daemon's start.
  bool is_service_handover_due = false;  // That has lasted for service_link_timeout_ms.
  std::uint64_t pending_join_token = 0;  // That of its unbound watchdog, if announced recently.
  LogIndex applied_index;
  // The least usable lease that the host had left within the last one to two minutes.
  std::optional<Duration> min_remaining_lease;
  std::optional<Duration> tolerated_blackout;  // See LeaseHolder.
  std::optional<Duration>
      min_lease;  // Of its watchdog device. Empty until it announces its health.
  // Set for an unfenced incarnation that is silent or revoked. In this host's clock.
  std::optional<MonotonicTime> estimated_fence_time;
  std::optional<MonotonicTime> last_renewal_time;  // Likewise, if a voter has reported it.
  std::optional<MonotonicTime> last_grant_time;    // Likewise; an upper bound, of this voter.
};

struct RevocableIncarnation {
  HostId host;
  Incarnation incarnation;
  std::string reason;

  bool operator==(const RevocableIncarnation&) const = default;
};

struct SilentIncarnation {
  HostId host;
  Incarnation incarnation;

  auto operator<=>(const SilentIncarnation&) const = default;
};

// A report this old predates a stall of the leader, and its suspects may have renewed since.
constexpr Duration kMaxLeaseReportAge = 1s;
// A complete fence proof is reported this long before its fence_time, so the leader can prepare.
constexpr Duration kFenceLookahead = 1s;

struct FenceableIncarnation {
  HostId host;
  Incarnation incarnation;
  // When its deadline and the fence margin have passed, in this host's clock. Never increases.
  MonotonicTime fence_time;
  bool is_early = false;  // The deadline is that of its marked short lease.

  bool operator==(const FenceableIncarnation&) const = default;
};

struct StallHeartbeat {
  HostId leader;
  MonotonicTime receive_time;
};

// The round trips to one of LeaseView::probed_hosts in a window of about 500 ms. It has at least
// one.
struct PathSample {
  HostId host;
  MonotonicTime end_time;
  std::size_t timely_count = 0;
  std::size_t late_count = 0;  // Lost, or far slower than on the idle path.

  bool operator==(const PathSample&) const = default;
};

// The lease engine's observations. Level-triggered: each report replaces the previous one.
struct LeaseReport {
  MonotonicTime time;
  std::size_t reached_voter_count = 0;      // Voters that answer this host, itself included.
  std::size_t needed_voter_count = 0;       // A majority; 0 while no voter is known.
  std::size_t voter_count = 0;              // Of the committed configuration, as are the two above.
  Duration round_trip{};                    // To a majority.
  std::optional<Duration> remaining_lease;  // This host's usable lease at `time`, if it has any.
  bool uses_aggregated_rounds = false;
  // Every lease of a configuration before the one of this generation has expired; or 0.
  std::uint64_t sole_lease_generation = 0;
  std::vector<LeaseHostReport> hosts;  // Indexed by HostId; may lack a host that was just added.
  StallHeartbeat stall_heartbeat;      // The latest one.
  std::vector<PathSample> path_samples;

  // Set on the leader only. An entry stays until the view shows the incarnation revoked or fenced.
  std::vector<RevocableIncarnation> revocable;  // A majority knows of no usable lease.
  std::vector<FenceableIncarnation> fenceable;  // Fenced must not commit before fence_time.
  // Ascending. On the short lease, and unheard by a majority for longer than its failover delay.
  std::vector<SilentIncarnation> silent;
};

}  // namespace qfence

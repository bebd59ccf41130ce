#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/host_runtime.h"
#include "base/ids.h"
#include "base/time.h"

namespace qfence {

struct LeaseConfiguration {
  // 1 for the founding configuration, plus 1 for each configuration entry. 0 on an empty disk.
  std::uint64_t generation = 0;
  Term term;                   // Of its log entry.
  std::vector<HostId> voters;  // Strictly increasing.
  Duration lease{};

  std::size_t get_majority() const { return voters.size() / 2 + 1; }
  bool operator==(const LeaseConfiguration&) const = default;
};

// How this host renews its own lease. Every host serves both kinds, so hosts may differ.
enum class RenewalMode {
  kAutomatic,   // Chosen by the number of voters.
  kAllToAll,    // One datagram to each voter.
  kAggregated,  // Through a few collectors.
};

enum class IncarnationState {
  kNone,     // Never joined, fenced or removed.
  kActive,   // Joined and not revoked.
  kRevoked,  // Revoked and not yet fenced.
};

struct LeaseHostView {
  Incarnation incarnation;  // The newest one.
  IncarnationState state = IncarnationState::kNone;
  // The newest revoked incarnation. Any higher one is granted, also one not yet known here.
  Incarnation refused_through;
  // The newest incarnation whose revocation is applied and durable here, so that it is refused
  // after a restart that skips recovery too.
  Incarnation reportable_through;
  std::uint32_t rack_index = 0;  // Equal for the hosts of one rack. Spreads the collectors.
  // Its acknowledgement of the latest arm is not committed, so it may run without a lease.
  bool may_be_disarmed = false;
  std::uint64_t join_token = 0;  // Of `incarnation`.
  // kRevoked: the entry that revoked `incarnation`. kActive: an uncommitted Revoke of it from the
  // leader of LeaseView::term, if both the entry and that term are durable here.
  LogIndex revoke_index;
  // Set while a generation of the short lease is enabled, and the host's slots may be marked.
  std::optional<Duration> failover_delay;
  Duration short_lease{};  // The length of an enabled or marked generation, or zero.
  bool is_marked = false;  // Its Revoke named that generation, and no early Fenced has followed.

  bool operator==(const LeaseHostView&) const = default;
};

// What the lease engine needs of the replicated state and of the watchdog. The node builds it after
// it has applied every entry that it knows to be committed.
struct LeaseView {
  bool is_from_record = false;  // The daemon has not read its state yet, so most fields are unset.
  bool may_grant = false;       // False until a restarted voter has caught up.
  // `latest` is the latest appended configuration: `committed` or its direct successor.
  LeaseConfiguration committed;
  LeaseConfiguration latest;
  // The maximum of committed.lease, latest.lease and every earlier committed length.
  Duration longest_lease{};
  HostId leader;            // The last known leader. Voters send their reports to it.
  bool has_leader = false;  // A leader with a quorum was heard within the election timeout.
  std::vector<LeaseHostView> hosts;  // Indexed by HostId; element 0 is unused.
  WatchdogStatus watchdog;           // Default-constructed while the watchdog is not connected.
  RenewalMode renewal_mode = RenewalMode::kAutomatic;
  bool pauses_on_lease_loss = false;
  std::optional<Duration> min_failover_delay;  // Of all hosts, enabled or not.
  std::vector<std::uint32_t> service_links;
  Duration service_link_timeout{};
  Term term;                            // Raft's current term.
  bool sends_stall_heartbeats = false;  // This host leads, and its StallNotice is active.
  std::vector<HostId> probed_hosts;     // The targets of this host's migrations.

  LeaseHostView get_host(HostId host) const {
    return host.get_value() < hosts.size() ? hosts[host.get_value()] : LeaseHostView{};
  }
  bool operator==(const LeaseView&) const = default;
};

}  // namespace qfence

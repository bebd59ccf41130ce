#pragma once

// Which hosts can run a VM, apart from free capacity and the positions of other VMs. Recovery,
// headroom, admission, drains, explanations and the state's validation all use these functions.

#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "core/state/cluster_state.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {

// Why `host` accepts no VM at all, such as "drained"; empty exactly if host.accepts_vms().
std::string_view describe_unavailability(const Host& host);

// What a VM needs from its host. The planner evaluates the hosts once for all VMs whose
// requirements compare equal, so a field must not identify the VM.
struct HostRequirements {
  std::vector<std::uint32_t> location_rule_indexes;  // REQUIRED_LOCATION rules of RuleSet::rules.
  std::vector<DatastoreId> datastores;
  std::vector<std::string> offers;  // See domain_xml/host_offers.h.
  PoolAmounts pool_needs;           // Without kOrdinaryMemoryPool, which would identify the size.
  // A directory offer that is local to the VM's latest host, and that host's boot id. The same path
  // on another machine holds no disk, or an outdated copy.
  std::string local_directory;
  std::string boot_id;
  HostId disk_host;               // Identifies the machine while boot_id is unknown, and so empty.
  bool has_local_device = false;  // No other machine can share it.

  auto operator<=>(const HostRequirements&) const = default;
};

HostRequirements get_host_requirements(const ClusterState& state, const Vm& vm);

// Completes "the host ...", as in {"is excluded by rule", "db-in-r1"}.
struct Ineligibility {
  std::string_view predicate;
  std::string subject;

  std::string format_text() const;
  auto operator<=>(const Ineligibility&) const = default;
};

// The first reason why `host` cannot run a VM with `requirements`; empty if it can.
std::optional<Ineligibility> find_ineligibility(const ClusterState& state,
                                                const HostRequirements& requirements,
                                                const Host& host);

// Whether a directory of `vm` may be local to `host`, while another machine holds the current disk.
bool may_boot_other_copy(const ClusterState& state, const Vm& vm, const Host& host);

// Why no host but its own can start the enabled HA VM `vm`, if a missing offer, label or disk is
// among the reasons. Otherwise empty.
std::string describe_missing_offer(const ClusterState& state, const Vm& vm);

OfferQueries collect_offer_queries(const ClusterState& state);
// The hosts to whose libvirt_migration_uri `source` has failed to connect.
std::set<HostId> collect_unreachable_targets(const ClusterState& state, const Host& source);
// One sentence for each online host whose libvirt_migration_uri another one cannot reach.
std::vector<std::string> list_migration_blockers(const ClusterState& state);

}  // namespace qfence

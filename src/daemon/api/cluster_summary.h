#pragma once

// The aggregates that status and metrics share. Computing them costs O(hosts).

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/placement/what_if.h"
#include "daemon/api/cluster_view.h"

namespace qfence {

struct RackSummary {
  std::string name;
  std::size_t host_count = 0;
  std::size_t online_count = 0;  // Online and not silent. The resources are those of these hosts.
  std::size_t silent_count = 0;
  std::size_t vm_count = 0;
  Resources capacity;
  Resources reserved;
  std::optional<Duration> min_remaining_lease;
};

struct ClusterSummary {
  std::map<std::string_view, std::size_t> host_counts_by_state;
  std::map<std::string_view, std::size_t> host_counts_by_condition;  // A host can be in several.
  std::vector<RackSummary> racks;  // In the order in which they were added.
  std::size_t silent_witness_count = 0;
  std::vector<const Host*> failing_hosts;
  std::size_t failing_vm_count = 0;                   // The VMs on failing_hosts.
  std::vector<std::string> unconfirmed_arming_hosts;  // Names.
};

ClusterSummary summarize_cluster(const ClusterView& view);

// What a cold start lacks, and the resolution.
std::optional<std::string> describe_cold_start(const ClusterView& view);

// One sentence for each condition that needs an operator's attention, most urgent first.
// `headroom` may be null.
std::vector<std::string> list_warnings(const ClusterView& view, const ClusterSummary& summary,
                                       const Headroom* headroom,
                                       const std::vector<const Vm*>& problem_vms);

}  // namespace qfence

#include "core/placement/host_chooser.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace qfence {
namespace {

// A choice compares this many ideal hosts, so that its cost does not grow with the cluster.
constexpr std::size_t kCandidateCount = 64;
// Of this many hosts that differ only in the VMs of a host_spread rule, it takes the best one.
constexpr std::size_t kSpreadCandidateCount = 256;
// One more start on a host of average size counts like this much more utilization.
constexpr double kUtilizationPerStart = 0.005;
// So does stranding as much capacity as the group needs.
constexpr double kUtilizationPerStrandedGroup = 3;

double compute_ratio(std::int64_t numerator, std::int64_t denominator) {
  return static_cast<double>(numerator) / static_cast<double>(denominator);
}

double compute_fourth_power(double value) { return value * value * value * value; }

// Consecutive hosts tend to share a rack, so a part of them is no sample of the racks.
bool is_spread_by_rack(const Problem& problem, GroupIndex group) {
  return std::ranges::any_of(problem.groups[group].separation_indexes, [&](std::uint32_t index) {
    return problem.separations[index].is_by_rack && !problem.separations[index].is_hard;
  });
}

}  // namespace

HostChooser::HostChooser(const Packing& packing, const StrandingModel& stranding)
    : packing_(packing),
      stranding_(stranding),
      // The choices of all groups together reach every host.
      candidate_limit_(
          std::max(kCandidateCount,
                   packing.get_host_count() / (packing.get_problem().groups.size() | 1) + 1)),
      cursor_(packing.get_problem().first_candidate) {
  for (const ProblemHost& host : packing.get_problem().hosts) {
    total_capacity_ += host.capacity;
  }
}

HostIndex HostChooser::choose_host(GroupIndex group, std::span<const Resources> reserved) {
  if (const HostIndex home = packing_.get_problem().groups[group].home;
      home != kNoHost && packing_.can_place(group, home)) {
    return home;
  }
  const Resources& size = packing_.get_group(group).size;
  const double memory_fraction = compute_ratio(size.memory_mib, total_capacity_.memory_mib);
  const double memory_share =
      memory_fraction / (memory_fraction + compute_ratio(size.vcpus, total_capacity_.vcpus));
  const double value = stranding_.compute_value(size);
  const HostIndex host_count = packing_.get_host_count();
  HostIndex best_host = kNoHost;
  std::pair<int, double> best_cost{2 * kForbidden - 1, 0};
  std::size_t candidate_count = 0;
  std::size_t spread_candidate_count = 0;
  const std::size_t spread_candidate_limit =
      is_spread_by_rack(packing_.get_problem(), group)
          ? host_count
          : std::max(kSpreadCandidateCount, candidate_limit_);
  for (HostIndex step = 0; step < host_count && candidate_count < candidate_limit_ &&
                           spread_candidate_count < spread_candidate_limit;
       ++step) {
    const HostIndex host = std::exchange(cursor_, cursor_ + 1 < host_count ? cursor_ + 1 : 0);
    const Resources& free = packing_.get_host(host).free;
    if (!size.fits_in(free)) {
      continue;
    }
    const int tier =
        2 * packing_.get_penalty(group, host) + (reserved[host].fits_in(free - size) ? 0 : 1);
    spread_candidate_count += tier < 2 * kUnmetPreferencePenalty ? 1 : 0;
    if (tier <= best_cost.first) {
      candidate_count += tier == 0 ? 1 : 0;
      if (const std::pair cost(tier, compute_cost(size, memory_share, value, host));
          cost < best_cost) {
        best_cost = cost;
        best_host = host;
      }
    }
  }
  return best_host;
}

// The load is the 4-norm of the two utilizations, each weighted by the group's share of that
// resource. So a VM that needs mostly memory goes where memory is spare.
double HostChooser::compute_cost(const Resources& size, double memory_share, double value,
                                 HostIndex host) const {
  const Resources& capacity = packing_.get_problem().hosts[host].capacity;
  const Packing::HostUsage& usage = packing_.get_host(host);
  const Resources used = capacity - usage.free + size;
  const double load = std::sqrt(std::sqrt(
      memory_share * compute_fourth_power(compute_ratio(used.memory_mib, capacity.memory_mib)) +
      (1 - memory_share) * compute_fourth_power(compute_ratio(used.vcpus, capacity.vcpus))));
  double stranding_cost = 0;
  if (const Problem& problem = packing_.get_problem(); problem.max_stranding_cost > 0) {
    const double lost_value =
        stranding_.compute_value(usage.free) - stranding_.compute_value(usage.free - size);
    stranding_cost = std::min(kUtilizationPerStrandedGroup * (lost_value / value - 1),
                              problem.max_stranding_cost);
  }
  return load + stranding_cost +
         kUtilizationPerStart * usage.start_count *
             compute_ratio(total_capacity_.vcpus, capacity.vcpus * packing_.get_host_count());
}

}  // namespace qfence

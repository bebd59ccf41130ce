#include "core/placement/start_balancer.h"

#include <algorithm>
#include <set>

#include "base/median.h"

namespace qfence {
namespace {

constexpr std::int64_t kBalancingStepsPerGroup = 500;
// About 30 ms. With spread rules, most steps find no move.
constexpr std::int64_t kMaxBalancingSteps = 1'000'000;
// Among 1,500 hosts, one that cannot be relieved would otherwise use half of all steps.
constexpr std::int64_t kMaxStepsPerAttempt = 25'000;
// Relieving a host with so few starts is not worth the capacity that is reserved for large VMs.
constexpr std::uint32_t kNegligibleStartCount = 2;
// Shorter launches differ mostly by noise, and a smaller delay is not worth an uneven load.
constexpr Duration kMinSlowLaunchTime = 400ms;
constexpr Duration kMinAvoidedDelay = 1s;

class StartBalancer {
 public:
  StartBalancer(Packing& packing, bool uses_launch_times)
      : packing_(packing),
        uses_launch_times_(
            uses_launch_times &&
            std::ranges::any_of(packing.get_problem().hosts,
                                [](const ProblemHost& host) { return host.launch_seconds > 0; })),
        step_budget_(std::min(
            kMaxBalancingSteps,
            kBalancingStepsPerGroup * static_cast<std::int64_t>(packing.get_placed_count()))) {
    for (HostIndex host = 0; host < packing.get_host_count(); ++host) {
      hosts_by_density_.emplace(get_density(host), host);
    }
  }

  void balance_hosts() {
    while (step_budget_ > 0 && hosts_by_density_.size() > 1) {
      const HostIndex busiest = hosts_by_density_.rbegin()->second;
      hosts_by_density_.erase(std::prev(hosts_by_density_.end()));
      if (relieve_host(busiest, false) || relieve_host(busiest, true)) {
        hosts_by_density_.emplace(get_density(busiest), busiest);
      }
    }
  }

 private:
  double get_density(HostIndex host, std::int64_t added_count = 0) const {
    const ProblemHost& definition = packing_.get_problem().hosts[host];
    const auto count = static_cast<double>(packing_.get_host(host).start_count + added_count);
    return uses_launch_times_ ? count * definition.launch_seconds
                              : count / static_cast<double>(definition.capacity.vcpus + 1);
  }

  bool may_move(GroupIndex group, HostIndex destination) const {
    const HostIndex source = packing_.get_group(group).host;
    return source != packing_.get_problem().groups[group].home &&
           packing_.get_penalty(group, destination) <= packing_.get_penalty(group, source);
  }

  bool relieve_host(HostIndex source, bool is_exchange) {
    if (packing_.get_host(source).group_indexes.empty() ||
        (packing_.get_host(source).start_count <= 1 && !uses_launch_times_)) {
      return false;
    }
    const double source_density = get_density(source);
    const std::int64_t final_budget = std::max<std::int64_t>(0, step_budget_ - kMaxStepsPerAttempt);
    const auto entry = std::ranges::find_if(hosts_by_density_, [&](const auto& candidate) {
      const HostIndex destination = candidate.second;
      if (step_budget_ <= final_budget) {
        return false;
      }
      if (--step_budget_ <= 0 || get_density(destination, 1) >= source_density) {
        return false;
      }
      if (!is_exchange) {
        return move_groups(source, destination, std::nullopt);
      }
      return std::ranges::any_of(
          std::vector(packing_.get_host(destination).group_indexes), [&](GroupIndex group) {
            --step_budget_;
            return may_move(group, source) && move_groups(source, destination, group);
          });
    });
    if (entry == hosts_by_density_.end()) {
      return false;
    }
    const HostIndex destination = entry->second;
    hosts_by_density_.erase(entry);
    hosts_by_density_.emplace(get_density(destination), destination);
    return true;
  }

  // Moves the lightest groups of `source` to `destination`, in exchange for `returning_group`.
  bool move_groups(HostIndex source, HostIndex destination,
                   std::optional<GroupIndex> returning_group) {
    const Packing::HostUsage& from = packing_.get_host(source);
    Resources available = packing_.get_host(destination).free;
    if (from.start_count <= kNegligibleStartCount) {
      available -= packing_.get_problem().hosts[destination].reserved;
    }
    Resources moved;  // Both are net amounts.
    std::int64_t moved_count = 0;
    if (returning_group) {
      moved -= packing_.get_group(*returning_group).size;
      moved_count -= packing_.get_group(*returning_group).vm_count;
    }
    selected_groups_.clear();
    bool has_restriction = false;  // may_move() does not see the other selected groups.
    for (const GroupIndex group : from.group_indexes) {
      --step_budget_;
      const Packing::GroupUsage& usage = packing_.get_group(group);
      if (!(moved + usage.size).fits_in(available) ||
          (has_restriction && packing_.restricts_others(group)) ||
          get_density(destination, moved_count + usage.vm_count) >= get_density(source) ||
          !may_move(group, destination)) {
        continue;
      }
      has_restriction |= packing_.restricts_others(group);
      moved += usage.size;
      moved_count += usage.vm_count;
      selected_groups_.push_back(group);
      if (moved_count > 0 && Resources{}.fits_in(from.free + moved)) {
        break;
      }
    }
    if (moved_count <= 0 || !Resources{}.fits_in(from.free + moved)) {
      return false;
    }
    for (const GroupIndex group : selected_groups_) {
      packing_.move_group(group, destination);
    }
    if (returning_group) {
      packing_.move_group(*returning_group, source);
    }
    return true;
  }

  Packing& packing_;
  bool uses_launch_times_;
  std::int64_t step_budget_;
  // Without the hosts that cannot be relieved.
  std::set<std::pair<double, HostIndex>> hosts_by_density_;
  std::vector<GroupIndex> selected_groups_;
};

}  // namespace

// A host of unknown speed counts as the median one.
void set_launch_times(const LaunchIntervals& intervals, Problem& problem) {
  std::vector<Duration> times(problem.hosts.size());
  std::vector<Duration> known_times;
  for (const auto& [id, interval] : intervals) {
    if (const HostIndex host = problem.find_host(id); host != kNoHost) {
      known_times.push_back(times[host] = interval);
    }
  }
  if (known_times.empty()) {
    return;
  }
  const Duration median = compute_median(known_times);
  const Duration slowest = std::ranges::max(known_times);
  const auto start_count = (std::ssize(problem.demands) - 1) / std::ssize(problem.hosts) + 1;
  if (slowest < kMinSlowLaunchTime || (slowest - median) * start_count < kMinAvoidedDelay) {
    return;
  }
  // Otherwise the hosts with the shortest launches would be filled, for no noticeable gain.
  const Duration min_time = kMinAvoidedDelay / (2 * start_count);
  for (HostIndex host = 0; host < times.size(); ++host) {
    problem.hosts[host].launch_seconds =
        to_seconds(std::max(min_time, times[host] > 0s ? times[host] : median));
  }
}

void balance_starts(Packing& packing, bool uses_launch_times) {
  StartBalancer(packing, uses_launch_times).balance_hosts();
}

}  // namespace qfence

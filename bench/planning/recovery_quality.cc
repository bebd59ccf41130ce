// Fences each rack of mixed fleets in batches, and lets CBC judge the recovery.

#include <algorithm>
#include <ctime>

#include "core/placement/what_if.h"
#include "experiments.h"
#include "recovery_oracle.h"

namespace qfence {
namespace {

constexpr int kBatchCount = 5;
constexpr std::int64_t kBatchIntervalMs = 200;
constexpr double kPermittedStartFactor = 1.5;

// Numbers of losses.
struct Verdicts {
  int missed_count = 0;
  int undecided_count = 0;

  void count_verdict(std::optional<bool> is_missed) {
    missed_count += is_missed.value_or(false) ? 1 : 0;
    undecided_count += is_missed ? 0 : 1;
  }
};

struct RecoveryResults {
  int queue_count = 0;
  int false_survivable_count = 0;
  Verdicts queues;
  Verdicts starts;
  std::vector<int> most_starts;
  std::vector<double> plan_times_ms;  // Of the slowest batch.
};

// Returns the CPU milliseconds of the slowest plan.
double fence_in_batches(ClusterModel& cluster, const std::string& rack) {
  std::vector<std::string> names;
  for (const Host& host : cluster.get_state().get_hosts()) {
    if (host.spec->rack() == rack) {
      names.push_back(host.get_name());
      cluster.mark_host_unreachable(host.get_name());
    }
  }
  double slowest_ms = 0;
  for (std::size_t batch = 0; batch < kBatchCount; ++batch) {
    cluster.advance_time(kBatchIntervalMs);
    for (std::size_t index = batch; index < names.size(); index += kBatchCount) {
      cluster.fence_host(names[index]);
    }
    const std::clock_t start = std::clock();
    const Plan decisions = cluster.compute_plan();
    slowest_ms =
        std::max(slowest_ms, 1000.0 * static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC);
    cluster.apply_plan(decisions);
    cluster.settle();
  }
  return slowest_ms;
}

// Whether one of `queued` can start beside all of `started` that have at least its priority.
std::optional<bool> can_start_another(const ClusterState& fenced, const std::vector<VmId>& started,
                                      std::vector<VmId> queued) {
  const RuleSet& rule_set = fenced.get_rule_set();
  const auto get_priority = [&](VmId id) {
    return rule_set.get_effective_priority(*fenced.find_vm(id));
  };
  std::erase_if(queued, [&](VmId id) {
    return std::ranges::any_of(rule_set.list_dependencies(id), [&](VmId dependency) {
      return !fenced.find_vm(dependency)->host.is_set() &&
             std::ranges::count(started, dependency) == 0;
    });
  });
  std::optional<bool> verdict = false;
  for (const VmId id : queued) {
    const auto is_easier = [&](VmId other) {
      const Resources size = fenced.find_vm(other)->get_size();
      return !rule_set.has_rules(other) && get_priority(other) >= get_priority(id) &&
             size.fits_in(fenced.find_vm(id)->get_size()) &&
             (size != fenced.find_vm(id)->get_size() || get_priority(other) > get_priority(id) ||
              other < id);
    };
    if (std::ranges::none_of(queued, is_easier)) {
      std::vector<VmId> vms = {id};
      std::ranges::copy_if(started, std::back_inserter(vms),
                           [&](VmId other) { return get_priority(other) >= get_priority(id); });
      const std::optional<bool> is_feasible = decide_placement(fenced, vms);
      if (is_feasible.value_or(false)) {
        return true;
      }
      verdict = is_feasible ? verdict : std::nullopt;
    }
  }
  return verdict;
}

void judge_loss(ClusterModel cluster, const std::string& rack, bool is_survivable,
                RecoveryResults& results) {
  const ClusterState before = cluster.get_state();
  ClusterModel fenced = cluster;
  fenced.fence_rack(rack);
  results.plan_times_ms.push_back(fence_in_batches(cluster, rack));
  cluster.advance_time(cluster.get_state().get_settings().lease_ms());
  cluster.settle();

  std::vector<VmId> started;
  std::vector<VmId> queued;
  std::map<HostId, int> start_counts;
  int most_starts = 0;
  double most_starts_per_vcpu = 0;
  for (const VmId id : fenced.get_state().list_vm_ids(VmState::kQueued)) {
    if (const Host* host = cluster.get_state().find_host(cluster.get_state().find_vm(id)->host)) {
      started.push_back(id);
      const int count = ++start_counts[host->id];
      most_starts = std::max(most_starts, count);
      most_starts_per_vcpu =
          std::max(most_starts_per_vcpu, count / static_cast<double>(host->capacity.vcpus));
    } else if (before.find_vm(id)->host.is_set()) {
      queued.push_back(id);
    }
  }
  results.most_starts.push_back(most_starts);
  results.queue_count += queued.empty() ? 0 : 1;
  results.false_survivable_count += is_survivable && !queued.empty() ? 1 : 0;
  results.queues.count_verdict(can_start_another(fenced.get_state(), started, queued));
  results.starts.count_verdict(decide_placement(
      fenced.get_state(), started, most_starts_per_vcpu / kPermittedStartFactor - 1e-9));
}

}  // namespace

bool measure_recovery_quality(const ExperimentOptions& options) {
  fmt::print(
      "full losses queues false-survivable queue:missed/undecided starts:missed/undecided "
      "most-starts:median/max plan-cpu-ms:median/max\n");
  bool is_sufficient = true;
  for (const int percent : options.fill_percents) {
    RecoveryResults results;
    for (int index = 0; index < options.fleet_count; ++index) {
      const ClusterModel cluster = start_fleet(generate_mixed_fleet(
          options.first_seed + index, options.host_count / 4, percent / 100.0));
      const Headroom headroom = compute_headroom(cluster.get_state());
      for (const std::string rack : {"r1", "r2", "r3", "r4"}) {
        judge_loss(
            cluster, rack,
            std::ranges::count(headroom.rack_shortfalls, rack, &HeadroomShortfall::name) == 0,
            results);
      }
    }
    std::ranges::sort(results.most_starts);
    std::ranges::sort(results.plan_times_ms);
    const std::size_t loss_count = results.most_starts.size();
    fmt::print("{}% {} {} {} {}/{} {}/{} {}/{} {:.1f}/{:.1f}\n", percent, loss_count,
               results.queue_count, results.false_survivable_count, results.queues.missed_count,
               results.queues.undecided_count, results.starts.missed_count,
               results.starts.undecided_count, results.most_starts[loss_count / 2],
               results.most_starts.back(), results.plan_times_ms[loss_count / 2],
               results.plan_times_ms.back());
    is_sufficient &= results.false_survivable_count + results.queues.missed_count +
                         results.starts.missed_count ==
                     0;
  }
  return is_sufficient;
}

}  // namespace qfence

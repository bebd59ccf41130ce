#include "core/placement/preemptor.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace qfence {
namespace {

// No VM is made to wait for another VM's victim whose shutdown may take longer than the default.
constexpr std::int64_t kMaxSharedShutdownMs = 30'000;

// Of the hosts whose victims have the same priority, a plan compares about this many in all, and at
// least kMinComparisonCount for each demand.
constexpr std::size_t kComparisonsPerPlan = 300'000;
constexpr std::size_t kMinComparisonCount = 16;

Resources sum_prompt_stops(const Residents& victims) {
  Resources size;
  for (const Resident& victim : victims) {
    size +=
        victim.vm->spec->shutdown_timeout_ms() <= kMaxSharedShutdownMs ? victim.size : Resources{};
  }
  return size;
}

}  // namespace

Preemptor::Preemptor(PlanContext& context, const CapacityLedger& ledger)
    : context_(context),
      ledger_(ledger),
      comparison_limit_(
          std::max(kMinComparisonCount, kComparisonsPerPlan / (ledger.problem.demands.size() + 1))),
      candidates_(ledger.problem.hosts.size()) {}

const Preemptor::Candidates& Preemptor::get_candidates(HostIndex host) {
  Candidates& candidates = candidates_[host];
  if (candidates.taken_count == ledger_.taken_counts[host]) {
    return candidates;
  }
  std::vector<std::pair<std::uint32_t, const Vm*>> vms;
  for (const VmId id : *ledger_.problem.hosts[host].record->vm_ids) {
    if (const Vm& vm = *context_.state.find_vm(id);
        (vm.is_movable() || vm.state == VmState::kWaiting) && !ledger_.taken_vms.contains(id)) {
      vms.emplace_back(context_.state.get_rule_set().get_effective_priority(vm), &vm);
    }
  }
  std::ranges::stable_sort(vms, {}, [](const auto& element) { return element.first; });
  candidates = {.taken_count = ledger_.taken_counts[host]};
  Resources size;
  for (const auto& [priority, vm] : vms) {
    candidates.residents.push_back({vm, vm->get_size()});
    size += vm->get_size();
    if (candidates.levels.empty() || candidates.levels.back().priority != priority) {
      candidates.levels.emplace_back();
    }
    candidates.levels.back() = {priority, std::ssize(candidates.residents), size};
  }
  return candidates;
}

std::optional<Preemptor::Victims> Preemptor::find_victims(const Resources& size,
                                                          std::uint32_t priority,
                                                          const HostPredicate& is_permitted) {
  std::optional<Victims> best;
  std::pair<std::uint32_t, ResidentCost> best_cost{priority, {}};
  std::size_t comparison_count = 0;
  const auto host_count = static_cast<HostIndex>(candidates_.size());
  const HostIndex first_host = first_host_;
  for (HostIndex step = 0; step < host_count; ++step) {
    const HostIndex host = first_host + step - (first_host + step < host_count ? 0 : host_count);
    const bool accepts_tie = best && comparison_count < comparison_limit_;
    const Candidates& candidates = get_candidates(host);
    const Resources deficit = size - ledger_.get_available(host);
    const auto level = std::ranges::find_if(candidates.levels, [&](const PriorityLevel& level) {
      return level.priority > best_cost.first || deficit.fits_in(level.size);
    });
    if (level == candidates.levels.end() ||
        level->priority >= best_cost.first + (accepts_tie ? 1 : 0) || !is_permitted(host)) {
      continue;
    }
    comparison_count = level->priority == best_cost.first ? comparison_count + 1 : 1;
    if (comparison_count == comparison_limit_) {
      first_host_ = host;  // The next demand compares the further hosts.
    }
    Residents victims =
        select_fewest({candidates.residents.begin(), candidates.residents.begin() + level->count},
                      deficit)
            .value_or(Residents());
    if (const std::pair cost(level->priority, compute_resident_cost(victims)); cost < best_cost) {
      best_cost = cost;
      best = {host, std::move(victims)};
    }
  }
  return best;
}

void Preemptor::stop_needed_victims(Solution& claims) {
  // What each host has left once the victims of this plan have stopped. Unlike get_available(),
  // it omits migrations, and the victims that get no command.
  std::vector<Resources> spare(ledger_.problem.hosts.size());
  for (HostIndex host = 0; host < spare.size(); ++host) {
    spare[host] = ledger_.packing.get_host(host).free;
  }
  for (const auto& [index, victims] : preemptions_) {
    spare[claims[index]] += sum_prompt_stops(victims);
  }
  for (const auto& [index, victims] : preemptions_) {
    if (move_claim(ledger_.problem.demands[index], victims, claims[index], spare)) {
      continue;
    }
    for (const Resident& victim : victims) {
      QFENCE_PROBE("vm_preempted");
      context_.add_action(cluster_pb::PlanAction::PREEMPT, *victim.vm);
    }
  }
}

// Returns whether it moved `claim` to a host that has room without `victims`.
bool Preemptor::move_claim(const Demand& demand, const Residents& victims, HostIndex& claim,
                           std::vector<Resources>& spare) const {
  const Resources remainder = spare[claim] + demand.size - sum_prompt_stops(victims);
  if (context_.state.get_rule_set().has_rules(demand.vm->id) || !demand.pool_needs.empty() ||
      !Resources{}.fits_in(remainder)) {
    return false;
  }
  for (HostIndex host = 0; host < spare.size(); ++host) {
    if (host != claim &&
        demand.size.fits_in(get_componentwise_minimum(spare[host], ledger_.get_available(host))) &&
        ledger_.packing.permits_host(demand.group_index, host)) {
      spare[host] -= demand.size;
      spare[std::exchange(claim, host)] = remainder;
      return true;
    }
  }
  return false;
}

}  // namespace qfence

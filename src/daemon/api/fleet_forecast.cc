#include "daemon/api/fleet_forecast.h"

#include <fmt/ranges.h>

#include <map>
#include <ranges>

#include "core/placement/quorum.h"
#include "core/state/validation.h"
#include "daemon/api/failover_summary.h"

namespace qfence {
namespace {

constexpr std::size_t kListedLateVmCount = 20;
constexpr std::size_t kDescribedStepCount = 4;
constexpr std::int64_t kMinDescribedPercent = 5;

struct Loss {
  std::set<HostId> hosts;
  std::vector<PlannedRestart> restarts;
};

std::string format_forecast_time(std::int64_t duration_ms) {
  return fmt::format("{:.1f} s", to_seconds(from_milliseconds(duration_ms)));
}

Loss list_host_restarts(const ClusterState& state, const Host& host) {
  Loss loss{{host.id}};
  for (const VmId id : *host.vm_ids) {
    const Vm& vm = *state.find_vm(id);
    if (vm.host != host.id || !vm.is_active() || !vm.spec->ha()) {
      continue;
    }
    if (const std::optional<Duration> failover_time = get_failover_time(state, vm)) {
      loss.restarts.push_back({&vm, to_milliseconds(*failover_time)});
    }
  }
  return loss;
}

void add_loss(const std::string& lost_name, const std::vector<VmForecast>& forecasts,
              std::int64_t objective_ms, DomainForecast& domain) {
  domain.unconfirmed_vm_count += count_unconfirmed_vms(forecasts, objective_ms);
  for (std::size_t index = 0; index < forecasts.size(); ++index) {
    const VmForecast& forecast = forecasts[index];
    const std::uint32_t priority = forecast.vm->spec->priority();
    const auto make_outlook = [&] {
      return VmOutlook{forecast.vm->get_name(),
                       priority,
                       lost_name,
                       forecast.ready_ms,
                       forecast.basis,
                       forecast.is_storage_unmeasured,
                       describe_critical_path(forecasts, index)};
    };
    if (!domain.slowest_vm || forecast.ready_ms > domain.slowest_vm->ready_ms) {
      domain.slowest_vm = make_outlook();
    }
    domain.unmeasured_storage_vm_count += forecast.is_storage_unmeasured ? 1 : 0;
    if (forecast.ready_ms <= objective_ms) {
      continue;
    }
    ++domain.late_vm_count;
    std::vector<VmOutlook>& vms = domain.late_vms;
    const auto position = std::ranges::upper_bound(
        vms, std::pair(priority, forecast.ready_ms), std::greater(),
        [](const VmOutlook& outlook) { return std::pair(outlook.priority, outlook.ready_ms); });
    if (position != vms.end() || vms.size() < kListedLateVmCount) {
      vms.insert(position, make_outlook());
      vms.resize(std::min(vms.size(), kListedLateVmCount));
    }
  }
}

}  // namespace

FleetForecast forecast_fleet(const ClusterState& state) {
  FleetForecast fleet{state.get_revision(), get_recovery_objective_ms(state.get_settings())};
  const RecoveryForecaster forecaster(state, {});
  std::map<std::string, Loss> rack_losses;
  for (const Host& host : state.get_hosts()) {
    if (host.spec->is_witness()) {
      continue;
    }
    const Loss loss = list_host_restarts(state, host);
    const std::vector<VmForecast> forecasts =
        forecaster.forecast_recovery(loss.hosts, loss.restarts);
    add_loss(host.get_name(), forecasts, fleet.objective_ms, fleet.host);
    fleet.unmeasured_vm_count +=
        std::ranges::count(forecasts, BootBasis::kUnmeasured, &VmForecast::basis);
    fleet.unchecked_vm_count +=
        std::ranges::count(forecasts, BootBasis::kUnchecked, &VmForecast::basis);
    Loss& rack_loss = rack_losses[host.spec->rack()];
    rack_loss.hosts.insert(host.id);
    std::ranges::copy(loss.restarts, std::back_inserter(rack_loss.restarts));
  }
  for (auto& [rack, loss] : rack_losses) {
    if (has_quorum_without(state, {}, loss.hosts)) {
      add_loss(rack, forecaster.forecast_recovery(loss.hosts, std::move(loss.restarts)),
               fleet.objective_ms, fleet.rack);
    }
  }
  return fleet;
}

std::string describe_critical_path(const std::vector<VmForecast>& forecasts, std::size_t index) {
  std::vector<CriticalStep> steps = trace_critical_path(forecasts, index);
  std::ranges::stable_sort(steps, std::greater(), &CriticalStep::get_length_ms);
  steps.resize(std::min(steps.size(), kDescribedStepCount));
  std::ranges::sort(steps, {}, &CriticalStep::begin_ms);
  std::vector<std::string> texts;
  for (const CriticalStep& step : steps) {
    if (100 * step.get_length_ms() < kMinDescribedPercent * forecasts[index].ready_ms) {
      continue;
    }
    const bool names_vm = step.vm != forecasts[index].vm && step.phase != RecoveryPhase::kFailover;
    texts.push_back(fmt::format("{}{} {}", get_phase_name(step.phase),
                                names_vm ? " of " + step.vm->get_name() : "",
                                format_forecast_time(step.get_length_ms())));
  }
  return fmt::format("{}", fmt::join(texts, ", "));
}

std::vector<std::string> list_forecast_warnings(const FleetForecast& forecast) {
  std::vector<std::string> warnings;
  const auto add_warning = [&](std::string_view name, const DomainForecast& domain) {
    const VmOutlook& first = domain.late_vms.front();
    warnings.push_back(fmt::format(
        "VMs that would miss recovery_objective_ms={} after the loss of their {}: {}; without {}, "
        "VM {} would be ready after {}{}: {}",
        forecast.objective_ms, name, domain.late_vm_count, first.lost_name, first.vm,
        format_forecast_time(first.ready_ms),
        first.basis == BootBasis::kUnmeasured ? " (unmeasured)" : "", first.reason));
  };
  if (forecast.host.late_vm_count > 0) {
    add_warning("host", forecast.host);
  }
  if (forecast.rack.late_vm_count > forecast.host.late_vm_count) {
    add_warning("rack", forecast.rack);
  }
  return warnings;
}

}  // namespace qfence

#include "daemon/api/forecast_documents.h"

#include <array>

#include "core/state/validation.h"
#include "daemon/api/failover_summary.h"
#include "daemon/api/json_values.h"

namespace qfence {
namespace {

std::string_view get_basis_name(BootBasis basis, bool is_storage_unmeasured) {
  constexpr std::array kNames{"measured", "unmeasured", "unchecked"};
  return basis == BootBasis::kMeasured && is_storage_unmeasured
             ? "unmeasured_storage"
             : kNames.at(static_cast<std::size_t>(basis));
}

std::string_view get_verdict_name(std::size_t late_vm_count, std::size_t unconfirmed_vm_count) {
  if (late_vm_count > 0) {
    return "missed";
  }
  return unconfirmed_vm_count > 0 ? "unknown" : "met";
}

Json encode_outlook(const VmOutlook& outlook) {
  return {{"vm", outlook.vm},
          {"priority", outlook.priority},
          {"lost", outlook.lost_name},
          {"predicted_ready_ms", outlook.ready_ms},
          {"basis", get_basis_name(outlook.basis, outlook.is_storage_unmeasured)},
          {"reason", outlook.reason}};
}

Json encode_domain_forecast(const DomainForecast& domain) {
  return {{"slowest_vm", domain.slowest_vm ? encode_outlook(*domain.slowest_vm) : Json()},
          {"verdict", get_verdict_name(domain.late_vm_count, domain.unconfirmed_vm_count)},
          {"late_vm_count", domain.late_vm_count},
          {"unconfirmed_vm_count", domain.unconfirmed_vm_count},
          {"late_vms", encode_array(domain.late_vms, encode_outlook)}};
}

Json encode_critical_step(const CriticalStep& step) {
  return {{"vm", step.vm->get_name()},
          {"phase", get_phase_name(step.phase)},
          {"duration_ms", step.get_length_ms()},
          {"end_ms", step.end_ms}};
}

}  // namespace

Json encode_fleet_forecast(const FleetForecast& forecast) {
  return {{"revision", forecast.revision.get_value()},
          {"objective_ms", forecast.objective_ms},
          {"unmeasured_vm_count", forecast.unmeasured_vm_count},
          {"unchecked_vm_count", forecast.unchecked_vm_count},
          {"unmeasured_storage_vm_count", std::max(forecast.host.unmeasured_storage_vm_count,
                                                   forecast.rack.unmeasured_storage_vm_count)},
          {"host", encode_domain_forecast(forecast.host)},
          {"rack", encode_domain_forecast(forecast.rack)}};
}

PlanForecast::PlanForecast(const ClusterView& view, const FailurePrediction& prediction)
    : objective_ms_(get_recovery_objective_ms(view.get_state().get_settings())) {
  const ClusterState& state = view.get_state();
  const std::set<HostId> failed_hosts(prediction.failed_hosts.begin(),
                                      prediction.failed_hosts.end());
  std::vector<PlannedRestart> restarts;
  for (const PredictedPlacement& placement : prediction.placements) {
    const Vm& vm = *state.find_vm(placement.vm);
    if (placement.state != VmState::kStarting || !failed_hosts.contains(vm.host)) {
      continue;
    }
    if (const std::optional<Duration> failover_time = get_failover_time(state, vm)) {
      restarts.push_back({&vm, to_milliseconds(*failover_time), placement.destination});
    }
  }
  forecasts_ = RecoveryForecaster(state, view.get_health())
                   .forecast_recovery(failed_hosts, std::move(restarts));
  for (std::size_t index = 0; index < forecasts_.size(); ++index) {
    indexes_[forecasts_[index].vm->id] = index;
  }
}

void PlanForecast::add_vm_fields(VmId vm, Json& row) const {
  const auto entry = indexes_.find(vm);
  if (entry == indexes_.end()) {
    return;
  }
  const VmForecast& forecast = forecasts_[entry->second];
  row["predicted_running_ms"] = forecast.running_ms;
  row["predicted_ready_ms"] = forecast.ready_ms;
  row["basis"] = get_basis_name(forecast.basis, forecast.is_storage_unmeasured);
  if (forecast.ready_ms > objective_ms_) {
    row["late_reason"] = describe_critical_path(forecasts_, entry->second);
  }
}

Json PlanForecast::encode_summary() const {
  if (forecasts_.empty()) {
    return {};
  }
  const auto last = std::ranges::max_element(forecasts_, {}, &VmForecast::ready_ms);
  const auto count_vms = [&](BootBasis basis) {
    return std::ranges::count(forecasts_, basis, &VmForecast::basis);
  };
  const std::size_t late_count = std::ranges::count_if(
      forecasts_, [&](const VmForecast& forecast) { return forecast.ready_ms > objective_ms_; });
  const std::size_t unconfirmed_count = count_unconfirmed_vms(forecasts_, objective_ms_);
  return {{"objective_ms", objective_ms_},
          {"predicted_ready_ms", last->ready_ms},
          {"verdict", get_verdict_name(late_count, unconfirmed_count)},
          {"late_vm_count", late_count},
          {"unconfirmed_vm_count", unconfirmed_count},
          {"unmeasured_vm_count", count_vms(BootBasis::kUnmeasured)},
          {"unchecked_vm_count", count_vms(BootBasis::kUnchecked)},
          {"unmeasured_storage_vm_count",
           std::ranges::count_if(forecasts_, &VmForecast::is_storage_unmeasured)},
          {"critical_path", encode_array(trace_critical_path(forecasts_, last - forecasts_.begin()),
                                         encode_critical_step)}};
}

}  // namespace qfence

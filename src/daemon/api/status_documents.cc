#include "daemon/api/status_documents.h"

#include <ranges>

#include "core/state/guests/guest_status.h"
#include "core/state/probation.h"
#include "core/state/readiness/readiness.h"
#include "daemon/api/boot_documents.h"
#include "daemon/api/cluster_summary.h"
#include "daemon/api/datastore_documents.h"
#include "daemon/api/failover_documents.h"
#include "daemon/api/forecast_documents.h"
#include "daemon/api/incident_documents.h"
#include "daemon/api/json_values.h"
#include "daemon/api/log_health.h"
#include "daemon/api/vm_formatter.h"
#include "daemon/api/vm_readiness.h"

namespace qfence {
namespace {

constexpr std::size_t kQueuePreviewCount = 10;
constexpr std::size_t kFailoverNameCount = 8;

Json encode_quorum(const ClusterView& view) {
  const LocalView& local = view.get_local();
  return {{"has_quorum", view.reaches_majority()},
          {"voter_count", view.get_state().get_hosts().size()},
          {"reached", local.lease->reached_voter_count},
          {"needed", view.get_majority_size()},
          {"leader", encode_text(view.find_host_name(local.node.raft.leader))},
          {"term", local.node.raft.term.get_value()},
          {"recovering", local.node.raft.is_recovering},
          {"cold_start", encode_text(describe_cold_start(view))}};
}

Json encode_host_counts(const ClusterState& state, const ClusterSummary& summary) {
  Json json = {{"total", state.get_hosts().size()}};
  for (const auto* counts : {&summary.host_counts_by_state, &summary.host_counts_by_condition}) {
    for (const auto& [name, count] : *counts) {
      json[std::string(name)] = count;
    }
  }
  return json;
}

Json encode_vm_counts(const ClusterState& state) {
  Json json = {{"total", state.get_vms().size()}};
  for (std::size_t index = 0; index < kVmStateCount; ++index) {
    const auto vm_state = static_cast<VmState>(index);
    json[std::string(get_state_name(vm_state))] = state.count_vms(vm_state);
  }
  return json;
}

Json encode_readiness_counts(const ReadinessSummary& summary) {
  Json json;
  for (std::size_t index = 0; index < kReadinessCount; ++index) {
    json[std::string(get_readiness_name(static_cast<Readiness>(index)))] = summary.counts[index];
  }
  return json;
}

Json encode_rack(const RackSummary& rack) {
  return {{"name", rack.name},
          {"host_count", rack.host_count},
          {"online_count", rack.online_count},
          {"silent_count", rack.silent_count},
          {"vm_count", rack.vm_count},
          {"memory_mib", rack.capacity.memory_mib},
          {"used_memory_mib", rack.reserved.memory_mib},
          {"vcpus", rack.capacity.vcpus},
          {"used_vcpus", rack.reserved.vcpus},
          {"min_lease_slack_ms", encode_milliseconds(rack.min_remaining_lease)}};
}

// The minimum over the online hosts. Empty if one of them renews its lease and announces no value.
std::optional<Duration> get_tolerated_blackout(const ClusterView& view, bool includes_storage) {
  std::vector<std::optional<Duration>> blackouts;
  for (const Host& host : view.get_state().get_hosts()) {
    const LeaseHostReport& report = view.get_lease_report(host);
    if (host.state == HostState::kOnline &&
        (report.tolerated_blackout || report.min_remaining_lease > Duration::zero())) {
      blackouts.push_back(includes_storage ? get_total_blackout(view, host)
                                           : report.tolerated_blackout);
    }
  }
  return blackouts.empty() ? std::nullopt : std::ranges::min(blackouts);
}

std::string describe_failure(const Host& host) {
  if (host.may_be_disarmed) {
    return "it cannot be fenced while it may be disarmed; once it is powered off, run `qfence host "
           "confirm-off`";
  }
  if (host.short_lease.phase == ShortLeasePhase::kExpired) {
    return "its short lease has ended, but no confirmed storage fence covers these VMs";
  }
  return host.state == HostState::kRevoked && !host.fences->empty()
             ? describe_fence(host.fences->back())
             : "its lease renewals do not reach this host";
}

Json encode_fence(const ClusterView& view, const Host& host) {
  return {{"host", host.get_name()},
          {"rack", encode_text(host.spec->rack())},
          {"state", host.state == HostState::kRevoked ? "revoked" : "silent"},
          {"fence_in_ms", encode_milliseconds(view.get_time_until_fence(host))},
          {"vm_count", host.vm_ids->size()},
          {"reason", describe_failure(host)}};
}

// Null unless an online host is on probation.
Json encode_probation(const ClusterView& view) {
  std::size_t host_count = 0;
  std::int64_t longest_ms = 0;
  for (const Host& host : view.get_state().get_hosts()) {
    const std::int64_t remaining_ms =
        get_probation_end_ms(view.get_state(), host) - view.get_cluster_time_ms();
    if (host.state == HostState::kOnline && remaining_ms > 0) {
      ++host_count;
      longest_ms = std::max(longest_ms, remaining_ms);
    }
  }
  return host_count > 0 ? Json{{"host_count", host_count}, {"remaining_ms", longest_ms}} : Json();
}

Json encode_queue_preview(const ClusterView& view) {
  VmFormatter formatter(view);
  return encode_array(formatter.get_queue() | std::views::take(kQueuePreviewCount), [&](VmId id) {
    return Json::parse(formatter.format_vm(*view.get_state().find_vm(id)));
  });
}

Json encode_shortfall(const HeadroomShortfall& shortfall) {
  return Json::object_t{{"name", shortfall.name},
                        {"vm_count", shortfall.queued_vm_count},
                        {"memory_mib", shortfall.missing.memory_mib},
                        {"vcpus", shortfall.missing.vcpus},
                        {"blocking_rules", shortfall.blocking_rules},
                        {"loses_quorum", !shortfall.has_quorum}};
}

Json encode_headroom(const CachedHeadroom& cached) {
  const auto encode_domain = [](const std::vector<HeadroomShortfall>& shortfalls) {
    return Json{{"survivable", shortfalls.empty()},
                {"shortfalls", encode_array(shortfalls, encode_shortfall)}};
  };
  return {{"revision", cached.revision.get_value()},
          {"host", encode_domain(cached.headroom.host_shortfalls)},
          {"rack", encode_domain(cached.headroom.rack_shortfalls)}};
}

}  // namespace

HttpResponse render_status(const ClusterView& view, const HeadroomPointer& headroom,
                           const FleetForecast* forecast,
                           const std::vector<const Vm*>& problem_vms) {
  const ClusterState& state = view.get_state();
  const ClusterSummary summary = summarize_cluster(view);
  const RecoverySummary recovery = summarize_recovery(view);
  const FailoverSummary failover = summarize_failover(state);
  std::vector<std::string> warnings =
      list_warnings(view, summary, headroom ? &headroom->headroom : nullptr, problem_vms);
  std::ranges::move(list_failover_warnings(failover), std::back_inserter(warnings));
  if (forecast != nullptr) {
    std::ranges::move(list_forecast_warnings(*forecast), std::back_inserter(warnings));
  }
  const ReadinessSummary readiness = summarize_readiness(view);
  if (const std::vector<const Vm*>& vms = readiness.unready_vms; !vms.empty()) {
    warnings.push_back(fmt::format("VMs that run but are not ready: {}; VM {}: {}", vms.size(),
                                   vms.front()->get_name(), explain_unreadiness(*vms.front())));
  }
  return make_read_response(
      view,
      {{"cluster_name", state.get_cluster_name()},
       {"host", encode_text(view.find_host_name(view.get_local().self))},
       {"version", QFENCE_VERSION},
       {"lease_ms", state.get_settings().lease_ms()},
       {"on_lease_loss",
        view.get_state().get_settings().on_lease_loss() == cluster_pb::Settings::PAUSE ? "pause"
                                                                                       : "kill"},
       {"paused", view.is_paused()},
       {"tolerated_blackout_ms", encode_milliseconds(get_tolerated_blackout(view, true))},
       {"tolerated_network_blackout_ms", encode_milliseconds(get_tolerated_blackout(view, false))},
       {"failover", encode_failover(view, failover, kFailoverNameCount)},
       {"feature_version", encode_feature_version(view)},
       {"quorum", encode_quorum(view)},
       {"state_disks", encode_state_disks(view)},
       {"arming",
        {{"disarmed", state.is_disarmed()},
         {"unconfirmed_hosts", summary.unconfirmed_arming_hosts}}},
       {"host_counts", encode_host_counts(state, summary)},
       {"vm_counts", encode_vm_counts(state)},
       {"readiness_counts", encode_readiness_counts(readiness)},
       {"unready_vms",
        encode_array(readiness.unready_vms, [](const Vm* vm) { return vm->get_name(); })},
       {"guests_not_executing", count_guests_not_executing(view)},
       {"throttled_boot_count", count_throttled_boots(state)},
       {"racks", encode_array(summary.racks, encode_rack)},
       {"fences", encode_array(summary.failing_hosts,
                               [&](const Host* host) { return encode_fence(view, *host); })},
       {"probation", encode_probation(view)},
       {"datastores", encode_datastores(state)},
       {"recovery", encode_recovery_counts(summary, recovery)},
       {"down_vms", encode_down_vms(view, recovery)},
       {"queue", encode_queue_preview(view)},
       {"headroom", headroom ? encode_headroom(*headroom) : Json()},
       {"forecast", forecast != nullptr ? encode_fleet_forecast(*forecast) : Json()},
       {"problem_vms", encode_array(problem_vms, [](const Vm* vm) { return vm->get_name(); })},
       {"warnings", warnings}});
}

HttpResponse render_prediction(const ClusterView& view, const FailurePrediction& prediction) {
  const auto encode_host_name = [&](HostId id) { return encode_text(view.find_host_name(id)); };
  const PlanForecast forecast(view, prediction);
  Json fields = {{"failed_hosts", encode_array(prediction.failed_hosts, encode_host_name)},
                 {"quorum_survives", prediction.has_quorum},
                 {"forecast", forecast.encode_summary()},
                 {"placements", Json::array()},
                 {"queued", Json::array()},
                 {"stopped", Json::array()}};
  for (const PredictedPlacement& placement : prediction.placements) {
    const Vm& vm = *view.get_state().find_vm(placement.vm);
    Json row = {{"vm", vm.get_name()},
                {"priority", vm.spec->priority()},
                {"from", encode_host_name(placement.source)}};
    if (placement.state == VmState::kStarting) {
      row["to"] = encode_host_name(placement.destination);
      if (std::ranges::count(prediction.failed_hosts, vm.host) != 0) {
        row["failover_ms"] = encode_milliseconds(get_failover_time(view.get_state(), vm));
      }
      forecast.add_vm_fields(vm.id, row);
      fields["placements"].push_back(std::move(row));
    } else {
      row["reason"] = placement.reason;
      fields[placement.state == VmState::kQueued ? "queued" : "stopped"].push_back(std::move(row));
    }
  }
  return make_read_response(view, std::move(fields));
}

}  // namespace qfence

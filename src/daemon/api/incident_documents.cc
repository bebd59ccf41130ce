#include "daemon/api/incident_documents.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>

#include "base/text.h"
#include "core/state/validation.h"
#include "daemon/api/json_values.h"
#include "daemon/api/recovery_times.h"
#include "daemon/api/status_documents.h"
#include "daemon/api/vm_formatter.h"

namespace qfence {
namespace {

using cluster_pb::AffectedVm;
using cluster_pb::HostFailure;

constexpr std::size_t kDownVmPreviewCount = 10;
constexpr std::size_t kMaxProgressPointCount = 100;

// All times of an incident use this record's clock, so that a change of leader reorders none.
const HostFailure& get_first_failure(Incident incident) {
  return **std::ranges::min_element(
      incident, {}, [](const HostFailurePointer& failure) { return failure->fault_time_ms(); });
}

std::int64_t get_downtime_ms(const ClusterView& view, const HostFailure& failure,
                             const AffectedVm& row) {
  return (row.outcome() == AffectedVm::DOWN ? view.get_cluster_time_ms() : row.end_time_ms()) -
         get_fault_time_ms(failure, row);
}

// Until the VM was recovered or withdrawn, or else until now.
std::int64_t get_outage_ms(const ClusterView& view, const HostFailure& failure,
                           const AffectedVm& row) {
  if (row.has_ready_time_ms()) {
    return row.ready_time_ms() - get_fault_time_ms(failure, row);
  }
  if (row.service() == AffectedVm::DISABLED) {
    return std::max(row.disable_time_ms(), row.end_time_ms()) - get_fault_time_ms(failure, row);
  }
  return is_service_pending(row.service())
             ? view.get_cluster_time_ms() - get_fault_time_ms(failure, row)
             : get_downtime_ms(view, failure, row);
}

// The objective at the time of the incident. One from before feature version 3 has the default.
std::int64_t get_incident_objective_ms(Incident incident) {
  const std::int64_t objective_ms = incident.front()->recovery_objective_ms();
  return objective_ms != 0 ? objective_ms : get_recovery_objective_ms({});
}

Json encode_rack_fences(Incident incident, const std::string& rack) {
  const HostFailure& clock = get_first_failure(incident);
  std::vector<std::int64_t> fault_times_ms;
  std::vector<std::int64_t> revoked_times_ms;
  std::vector<std::int64_t> early_times_ms;
  std::vector<std::int64_t> fenced_times_ms;
  for (const HostFailurePointer& failure : incident) {
    if (failure->rack() == rack && is_fence(*failure)) {
      fault_times_ms.push_back(to_wall_time_ms(clock, failure->fault_time_ms()));
      revoked_times_ms.push_back(to_wall_time_ms(clock, failure->revoked_time_ms()));
      if (failure->has_early_fence_time_ms()) {
        early_times_ms.push_back(to_wall_time_ms(clock, failure->early_fence_time_ms()));
      }
      if (failure->has_fenced_time_ms()) {
        fenced_times_ms.push_back(to_wall_time_ms(clock, failure->fenced_time_ms()));
      }
    }
  }
  const bool has_fence = !fenced_times_ms.empty();
  return {{"name", rack},
          {"host_count", revoked_times_ms.size()},
          {"fenced_count", fenced_times_ms.size()},
          {"first_fault_time_ms", std::ranges::min(fault_times_ms)},
          {"first_revoked_time_ms", std::ranges::min(revoked_times_ms)},
          {"first_early_fence_time_ms",
           early_times_ms.empty() ? Json() : Json(std::ranges::min(early_times_ms))},
          {"first_fenced_time_ms", has_fence ? Json(std::ranges::min(fenced_times_ms)) : Json()},
          {"last_fenced_time_ms", has_fence ? Json(std::ranges::max(fenced_times_ms)) : Json()}};
}

// A witness has no rack.
std::set<std::string> collect_racks(Incident incident, bool needs_fence = false) {
  std::set<std::string> racks;
  for (const HostFailurePointer& failure : incident) {
    racks.insert(needs_fence && !is_fence(*failure) ? "" : failure->rack());
  }
  racks.erase("");
  return racks;
}

// Evenly spaced samples of the VMs that run again, or with counts_ready_vms of those that are
// ready. They include the first and the last VM.
Json encode_progress(Incident incident, bool counts_ready_vms) {
  const HostFailure& clock = get_first_failure(incident);
  std::vector<std::int64_t> times_ms;
  for (const HostFailurePointer& failure : incident) {
    for (const AffectedVm& row : failure->vms()) {
      if (counts_ready_vms ? row.has_ready_time_ms() : row.outcome() == AffectedVm::RECOVERED) {
        times_ms.push_back(
            to_wall_time_ms(clock, counts_ready_vms ? row.ready_time_ms() : row.end_time_ms()));
      }
    }
  }
  std::ranges::sort(times_ms);
  Json points = Json::array();
  const std::size_t point_count = std::min(times_ms.size(), kMaxProgressPointCount);
  for (std::size_t point = 0; point < point_count; ++point) {
    const std::size_t index = point == 0 ? 0 : point * (times_ms.size() - 1) / (point_count - 1);
    points.push_back(
        {{"time_ms", times_ms[index]}, {counts_ready_vms ? "ready" : "recovered", index + 1}});
  }
  return points;
}

bool is_estimate(const ClusterView& view, const HostFailurePointer& failure) {
  return !failure->is_measured() ||
         (has_clock_gap(view.get_state(), *failure) &&
          std::ranges::count(failure->vms(), AffectedVm::DOWN, &AffectedVm::outcome) != 0);
}

Json encode_incident_summary(const ClusterView& view, Incident incident) {
  const IncidentTimes times = compute_incident_times(incident);
  const std::int64_t objective_ms = get_incident_objective_ms(incident);
  std::optional<std::int64_t> max_downtime_ms;
  std::size_t late_count = 0;
  std::set<std::string_view> hosts;
  for (const HostFailurePointer& failure : incident) {
    hosts.insert(failure->host());
    for (const AffectedVm& row : failure->vms()) {
      max_downtime_ms = std::max(max_downtime_ms.value_or(0), get_downtime_ms(view, *failure, row));
      late_count += get_outage_ms(view, *failure, row) > objective_ms ? 1 : 0;
    }
  }
  const bool is_pending =
      times.total.count_vms(RecoveryOutcome::kDown) + times.total.count_unready_vms() > 0;
  const char* const verdict_without_late_vm = is_pending ? "pending" : "met";
  const HostFailure& first = get_first_failure(incident);
  Json fields = {
      {"id", first.incident_id()},
      {"fault_time_ms", first.fault_wall_time_ms()},
      {"first_host", first.host()},
      {"reason", first.reason()},
      {"kind", get_kind_name(*incident.front())},
      {"is_planned", is_planned(*incident.front())},
      {"host_count", hosts.size()},
      {"racks", collect_racks(incident)},
      {"down_count", times.total.count_vms(RecoveryOutcome::kDown)},
      {"withdrawn_count", times.total.count_vms(RecoveryOutcome::kWithdrawn)},
      {"is_estimate", std::ranges::any_of(incident, std::bind_front(is_estimate, std::cref(view)))},
      {"objective_ms", objective_ms},
      {"late_count", late_count},
      {"verdict", late_count > 0 ? "missed" : verdict_without_late_vm},
      {"max_downtime_ms", encode_optional(max_downtime_ms)}};
  fields.update(encode_incident_times(times));
  return fields;
}

Json encode_failed_host(const HostFailure& clock, const HostFailure& failure) {
  return {{"host", failure.host()},
          {"rack", encode_text(failure.rack())},
          {"kind", get_kind_name(failure)},
          {"reason", failure.reason()},
          {"watchdog_reason", encode_text(failure.watchdog_reason())},
          {"fault_time_ms", to_wall_time_ms(clock, failure.fault_time_ms())},
          {"revoked_time_ms",
           is_fence(failure) ? Json(to_wall_time_ms(clock, failure.revoked_time_ms())) : Json()},
          {"early_fence_time_ms", failure.has_early_fence_time_ms()
                                      ? Json(to_wall_time_ms(clock, failure.early_fence_time_ms()))
                                      : Json()},
          {"fenced_time_ms", failure.has_fenced_time_ms()
                                 ? Json(to_wall_time_ms(clock, failure.fenced_time_ms()))
                                 : Json()},
          {"vm_count", failure.vms_size()}};
}

Json encode_affected_vm(const ClusterView& view, const HostFailure& failure, const AffectedVm& row,
                        std::int64_t objective_ms) {
  const RecoveryOutcome outcome = classify_recovery(row);
  const Vm* vm = outcome == RecoveryOutcome::kDown || outcome == RecoveryOutcome::kNotReady
                     ? view.get_state().find_vm(VmId(row.id()))
                     : nullptr;
  const auto encode_phase = [&](bool is_reached, std::int64_t time_ms) {
    return is_reached ? Json(time_ms - get_fault_time_ms(failure, row)) : Json();
  };
  return {{"vm", row.name()},
          {"host", failure.host()},
          {"outcome", get_outcome_name(outcome)},
          {"priority", row.has_priority() ? Json(row.priority()) : Json()},
          {"downtime_ms", get_downtime_ms(view, failure, row)},
          {"released_ms", encode_phase(row.has_release_time_ms(), row.release_time_ms())},
          {"started_ms", encode_phase(row.has_start_time_ms(), row.start_time_ms())},
          {"running_ms", encode_phase(row.outcome() == AffectedVm::RECOVERED, row.end_time_ms())},
          {"ready_ms", encode_phase(row.has_ready_time_ms(), row.ready_time_ms())},
          {"outage_ms", get_outage_ms(view, failure, row)},
          {"is_late", get_outage_ms(view, failure, row) > objective_ms},
          {"recovery_host", encode_text(row.recovery_host())},
          {"reason", vm != nullptr ? Json(explain_vm(view, *vm)) : Json()}};
}

}  // namespace

Json encode_recovery_counts(const ClusterSummary& summary, const RecoverySummary& recovery) {
  Json counts = {{"waiting", summary.failing_vm_count},
                 {"starting", recovery.starting_count},
                 {"queued", recovery.queued_count},
                 {"stopped", recovery.stopped_count},
                 {"recovered", recovery.recovered_count}};
  if (recovery.booting_count + recovery.unready_vms.size() > 0) {
    counts["booting"] = recovery.booting_count;
    counts["not_ready"] = recovery.unready_vms.size();
  }
  return counts;
}

Json encode_down_vms(const ClusterView& view, const RecoverySummary& recovery) {
  return encode_array(recovery.down_vms | std::views::take(kDownVmPreviewCount),
                      [&](const DownVm& down) {
                        return Json{{"vm", down.vm->get_name()},
                                    {"state", get_state_name(down.vm->state)},
                                    {"downtime_ms", down.downtime_ms},
                                    {"needs_operator", down.needs_operator()},
                                    {"reason", explain_vm(view, *down.vm)}};
                      });
}

HttpResponse render_recovery(const ClusterView& view) {
  const RecoverySummary recovery = summarize_recovery(view);
  Json fields = {{"time_ms", view.get_wall_time_ms()},
                 {"incident", nullptr},
                 {"counts", encode_recovery_counts(summarize_cluster(view), recovery)},
                 {"racks", Json::array()},
                 {"progress", Json::array()},
                 {"ready_progress", Json::array()}};
  if (const std::optional<Incident>& incident = recovery.current_incident) {
    fields["time_ms"] = to_wall_time_ms(get_first_failure(*incident), view.get_cluster_time_ms());
    fields["incident"] = incident->front()->incident_id();
    fields["racks"] = encode_array(collect_racks(*incident, true),
                                   std::bind_front(encode_rack_fences, *incident));
    fields["progress"] = encode_progress(*incident, false);
    fields["ready_progress"] = encode_progress(*incident, true);
  }
  return make_read_response(view, std::move(fields));
}

HttpResponse render_incident_list(const ClusterView& view) {
  const std::vector<Incident> incidents = view.get_state().get_data().incidents.list_incidents();
  return make_read_response(
      view, Json::object_t{{"incidents", encode_array(std::views::reverse(incidents),
                                                      std::bind_front(encode_incident_summary,
                                                                      std::cref(view)))}});
}

Result<HttpResponse> render_incident(const ClusterView& view, std::string_view id) {
  const std::vector<Incident> incidents = view.get_state().get_data().incidents.list_incidents();
  const auto incident = std::ranges::find_if(incidents, [&](const Incident& candidate) {
    return id == "latest" ? &candidate == &incidents.back()
                          : id == std::to_string(candidate.front()->incident_id());
  });
  if (incident == incidents.end()) {
    return make_error(ErrorCode::kNotFound, "incident \"{}\" does not exist; {} are recorded",
                      sanitize_text(id), incidents.size());
  }
  const HostFailure& clock = get_first_failure(*incident);
  Json hosts = Json::array();
  std::map<std::pair<std::string, HostFailure::Kind>, std::size_t> host_indexes;
  Json vms = Json::array();
  for (const HostFailurePointer& failure : *incident) {
    // A host has one row for all of its drains, and likewise for each other kind but a fence.
    const auto [entry, is_new] =
        host_indexes.try_emplace({failure->host(), failure->kind()}, hosts.size());
    if (is_new || is_fence(*failure)) {
      hosts.push_back(encode_failed_host(clock, *failure));
    } else {
      Json& vm_count = hosts[entry->second]["vm_count"];
      vm_count = vm_count.get<int>() + failure->vms_size();
    }
    for (const AffectedVm& row : failure->vms()) {
      vms.push_back(encode_affected_vm(view, *failure, row, get_incident_objective_ms(*incident)));
    }
  }
  return make_read_response(view, {{"cluster_name", view.get_state().get_cluster_name()},
                                   {"time_ms", view.get_wall_time_ms()},
                                   {"incident", encode_incident_summary(view, *incident)},
                                   {"hosts", std::move(hosts)},
                                   {"vms", std::move(vms)}});
}

}  // namespace qfence

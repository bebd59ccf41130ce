#include "daemon/api/metrics.h"

#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>

#include <algorithm>
#include <ranges>

#include "core/state/guests/guest_status.h"
#include "core/state/readiness/readiness.h"
#include "daemon/api/boot_documents.h"
#include "daemon/api/cluster_summary.h"
#include "daemon/api/datastore_documents.h"
#include "daemon/api/failover_summary.h"
#include "daemon/api/long_lease_texts.h"
#include "daemon/api/recovery_summary.h"
#include "daemon/api/recovery_times.h"
#include "daemon/api/vm_formatter.h"
#include "daemon/api/vm_readiness.h"

namespace qfence {
namespace {

using Labels = std::vector<prometheus::ClientMetric::Label>;

constexpr std::size_t kMaxNamedVmCount = 50;

class MetricSet {
 public:
  // A name that ends in "_total" is a counter, any other a gauge.
  template <typename Number>
  void add_sample(std::string_view name, const std::string& help, Number value,
                  const Labels& labels = {}) {
    prometheus::ClientMetric& metric = get_family(name, help).metric.emplace_back();
    metric.label = labels;
    metric.gauge.value = metric.counter.value = static_cast<double>(value);
  }

  // Declares a family that can be empty. Returns a function that adds a duration, if that is set.
  auto add_duration_family(const char* name, const char* help, const char* label) {
    get_family(name, help);
    return [=, this](const std::string& label_value, std::optional<std::int64_t> duration_ms) {
      if (duration_ms) {
        add_sample(name, help, to_seconds(from_milliseconds(*duration_ms)), {{label, label_value}});
      }
    };
  }

  std::string serialize_text() const { return prometheus::TextSerializer().Serialize(families_); }

 private:
  prometheus::MetricFamily& get_family(std::string_view name, const std::string& help) {
    const std::string full_name = fmt::format("qfence_{}", name);
    const auto family = std::ranges::find(families_, full_name, &prometheus::MetricFamily::name);
    if (family != families_.end()) {
      return *family;
    }
    using enum prometheus::MetricType;
    return *families_.insert(family, {full_name, help, name.ends_with("_total") ? Counter : Gauge});
  }

  std::vector<prometheus::MetricFamily> families_;
};

void add_consensus_metrics(const ClusterView& view, MetricSet& metrics) {
  const LocalView& local = view.get_local();
  const RaftStatus& raft = local.node.raft;
  metrics.add_sample("voters", "Voters in the cluster.", view.get_state().get_hosts().size());
  metrics.add_sample("voters_reached", "Voters that answer this host.",
                     local.lease->reached_voter_count);
  metrics.add_sample("voters_needed", "Voters in a majority.", view.get_majority_size());
  metrics.add_sample("is_leader", "1 if this host leads.", raft.role == RaftRole::kLeader);
  metrics.add_sample("has_leader", "1 if this host knows a leader.", raft.leader.is_set());
  metrics.add_sample("recovering", "1 until this host has caught up after a restart.",
                     raft.is_recovering);
  metrics.add_sample("raft_term", "Current Raft term.", raft.term.get_value());
  metrics.add_sample("revision", "Latest applied log index.",
                     view.get_state().get_revision().get_value());
  metrics.add_sample("durable_revision", "Latest log index on this host's disk.",
                     raft.durable_index.get_value());
  metrics.add_sample("state_disk_failing",
                     "1 if this host's state disk is full, failing or stalled.",
                     !local.node.state_disk_fault.empty());
  metrics.add_sample("feature_version", "The version that every voter supports.",
                     view.get_state().get_data().metadata->feature_version);
  metrics.add_sample("pending_requests", "Changes and reads that wait for the cluster.",
                     local.node.pending_request_count);
}

void add_own_host_metrics(const ClusterView& view, const Host& host, MetricSet& metrics) {
  metrics.add_sample("info", "Identity of this daemon.", 1,
                     {{"cluster_name", view.get_state().get_cluster_name()},
                      {"host", host.get_name()},
                      {"rack", host.spec->rack()},
                      {"version", QFENCE_VERSION}});
  if (host.spec->is_witness()) {
    return;
  }
  metrics.add_sample("watchdog_connected", "1 if the daemon is connected to its watchdog.",
                     view.get_local().watchdog.has_value());
  metrics.add_sample("watchdog_device_failed", "1 while keepalives to the watchdog device fail.",
                     view.get_local().watchdog && !view.get_local().watchdog->device_error.empty());
  metrics.add_sample("host_incarnation", "Increases each time this host joins.",
                     host.incarnation.get_value());
  metrics.add_sample("host_vms", "VMs assigned to this host.", host.vm_ids->size());
  if (const auto time = summarize_host_failover(view.get_state(), host).failover_time) {
    metrics.add_sample("host_failover_seconds",
                       "Time from this host's last renewal until its first VM would be released.",
                       to_seconds(*time));
  }
  metrics.add_sample("lease_slack_seconds", "Usable time that remains of this host's long lease.",
                     to_seconds(view.get_own_remaining_lease()));
  if (const auto remaining_lease = view.get_lease_report(host).min_remaining_lease) {
    metrics.add_sample("lease_slack_min_seconds",
                       "This host's smallest slack in the last one to two minutes.",
                       to_seconds(*remaining_lease));
  }
}

void add_resource_metrics(std::string_view prefix, const Resources& resources, const Labels& labels,
                          const std::string& help, MetricSet& metrics) {
  metrics.add_sample(fmt::format("{}_memory_bytes", prefix), "Memory " + help,
                     resources.memory_mib << 20, labels);
  metrics.add_sample(fmt::format("{}_vcpus", prefix), "vCPUs " + help, resources.vcpus, labels);
}

void add_fleet_metrics(const ClusterView& view, MetricSet& metrics) {
  const ClusterState& state = view.get_state();
  const ClusterSummary summary = summarize_cluster(view);
  metrics.add_sample("lease_seconds", "Lease length.",
                     to_seconds(from_milliseconds(state.get_settings().lease_ms())));
  metrics.add_sample("disarmed", "1 while the cluster is disarmed.", state.is_disarmed());
  metrics.add_sample("arming_unconfirmed_hosts",
                     "Hosts that have not confirmed the latest disarm or arm.",
                     summary.unconfirmed_arming_hosts.size());
  for (const auto& [name, count] : summary.host_counts_by_state) {
    metrics.add_sample("hosts", "Hosts by state.", count, {{"state", std::string(name)}});
  }
  for (const auto& [name, count] : summary.host_counts_by_condition) {
    metrics.add_sample("host_conditions", "Hosts in each condition.", count,
                       {{"condition", std::string(name)}});
  }
  for (const RackSummary& rack : summary.racks) {
    add_resource_metrics("rack_capacity", rack.capacity, {{"rack", rack.name}},
                         "of the online hosts.", metrics);
    add_resource_metrics("rack_reserved", rack.reserved, {{"rack", rack.name}},
                         "reserved on the online hosts.", metrics);
  }
  metrics.add_sample("vms_awaiting_fence", "VMs on silent or revoked hosts.",
                     summary.failing_vm_count);
  metrics.add_sample("hosts_without_service_link",
                     "Hosts that reach no majority on a service link.",
                     std::ranges::count_if(state.get_hosts(), [&](const Host& host) {
                       return view.get_lease_report(host).lacks_service_link;
                     }));
}

void add_failover_metrics(const ClusterState& state, MetricSet& metrics) {
  using cluster_pb::LongLeaseCause;
  FailoverSummary summary = summarize_failover(state);
  metrics.add_sample("short_lease_hosts", "Online hosts on the short lease.",
                     summary.short_lease_host_count);
  for (int value = LongLeaseCause::NONE + 1; value <= LongLeaseCause::Kind_MAX; ++value) {
    if (const auto cause = static_cast<LongLeaseCause::Kind>(value);
        cause != LongLeaseCause::NOT_ONLINE) {
      metrics.add_sample("long_lease_hosts", "Online hosts on the long lease, by cause.",
                         summary.long_lease_hosts[cause].size(),
                         {{"cause", std::string(describe_long_lease(cause).name)}});
    }
  }
  metrics.add_sample("long_lease_vms", "VMs that would wait for the long lease of their host.",
                     summary.long_lease_vm_count);
}

void add_vm_metrics(const ClusterView& view, MetricSet& metrics) {
  const ClusterState& state = view.get_state();
  for (std::size_t index = 0; index < kVmStateCount; ++index) {
    const auto vm_state = static_cast<VmState>(index);
    metrics.add_sample("vms", "VMs by state.", state.count_vms(vm_state),
                       {{"state", std::string(get_state_name(vm_state))}});
  }
  std::int64_t oldest_ms = view.get_cluster_time_ms();
  for (const VmId id : state.list_vm_ids(VmState::kQueued)) {
    oldest_ms = std::min(oldest_ms, state.find_vm(id)->queued_since_ms);
  }
  metrics.add_sample("queue_wait_max_seconds", "Longest waiting time of a queued VM.",
                     to_seconds(from_milliseconds(view.get_cluster_time_ms() - oldest_ms)));
}

void add_datastore_metrics(const ClusterState& state, MetricSet& metrics) {
  for (const DatastoreSummary& summary : summarize_datastores(state)) {
    const Labels labels = {{"datastore", summary.datastore->get_name()}};
    for (const auto& [health, hosts] : summary.hosts_by_health) {
      metrics.add_sample("datastore_hosts", "Online hosts by their access to a datastore.",
                         hosts.size(), {labels[0], {"health", health}});
    }
    metrics.add_sample("datastore_vms", "VMs with a disk on a datastore.", summary.vms.size(),
                       labels);
    metrics.add_sample("datastore_unprotected_vms", "Running VMs that have no second barrier.",
                       summary.unprotected_vms.size(), labels);
    metrics.add_sample("datastore_overdue_fences", "Storage fences that failed or are late.",
                       summary.overdue_fence_count, labels);
    metrics.add_sample("datastore_fence_failures_total", "Storage fences that have failed.",
                       summary.datastore->failed_fence_count, labels);
  }
}

// A label has few values, so it omits the hypervisor's error text.
std::string describe_down_cause(const Vm& vm) {
  if (vm.is_overdue()) {
    return vm.state == VmState::kStarting ? "its start is overdue" : "its stop is overdue";
  }
  if (vm.cause == VmCause::kHostFenced && vm.state == VmState::kQueued) {
    return "no host has the capacity or is permitted";
  }
  return fmt::format("{}{}", describe_cause(vm.cause), vm.spec->ha() ? "" : ", and ha=false");
}

void add_recovery_metrics(const ClusterView& view, std::size_t problem_vm_count,
                          MetricSet& metrics) {
  const RecoverySummary recovery = summarize_recovery(view);
  const auto& failures = view.get_state().get_data().incidents.get_failures();
  const cluster_pb::HostFailure& last =
      failures.empty() ? cluster_pb::HostFailure::default_instance() : *failures.back();
  metrics.add_sample("incidents_total", "Outages of hosts, their storage or their service links.",
                     last.incident_id() - last.planned_incident_count());
  metrics.add_sample("planned_incidents_total", "Outages of VMs for a drain or a shutdown.",
                     last.planned_incident_count());
  metrics.add_sample("vms_down", "Enabled VMs of fenced hosts that are not back, and overdue ones.",
                     recovery.down_vms.size());
  metrics.add_sample("vms_with_problem",
                     "VMs whose definition or running domain cannot be recovered safely.",
                     problem_vm_count);
  metrics.add_sample(
      "guests_not_executing",
      "Running VMs whose guest is paused, suspended, panicked or blocked by an I/O error.",
      count_guests_not_executing(view));
  metrics.add_sample("throttled_boots", "Running VMs whose disks boot admission throttles.",
                     count_throttled_boots(view.get_state()));
  metrics.add_sample("vms_overdue", "VMs whose start or stop is overdue.", recovery.overdue_count);
  for (const DownVm& down : recovery.down_vms | std::views::take(kMaxNamedVmCount)) {
    metrics.add_sample("vm_down_seconds", "Downtime of the first 50 VMs of qfence_vms_down.",
                       to_seconds(from_milliseconds(down.downtime_ms)),
                       {{"vm", down.vm->get_name()}, {"cause", describe_down_cause(*down.vm)}});
  }
}

void add_readiness_metrics(const ClusterView& view, MetricSet& metrics) {
  const ReadinessSummary summary = summarize_readiness(view);
  for (std::size_t index = 0; index < kReadinessCount; ++index) {
    metrics.add_sample(
        "vms_by_readiness", "Running VMs by readiness.", summary.counts[index],
        {{"readiness", std::string(get_readiness_name(static_cast<Readiness>(index)))}});
  }
  const auto add_duration = metrics.add_duration_family(
      "vm_not_ready_seconds", "Time without readiness of the first 50 VMs that are not_ready.",
      "vm");
  for (const Vm* vm : summary.unready_vms | std::views::take(kMaxNamedVmCount)) {
    add_duration(vm->get_name(), view.get_cluster_time_ms() - vm->readiness_since_ms);
  }
}

void add_incident_metrics(const ClusterState& state, MetricSet& metrics) {
  const auto add_running_time = metrics.add_duration_family(
      "incident_running_seconds", "Time until the last VM of the latest incident ran.", "priority");
  const auto add_ready_time = metrics.add_duration_family(
      "incident_ready_seconds", "Time until the last VM of the latest incident was ready.",
      "priority");
  const auto add_times = [&](const RecoveryTimes& times, const std::string& priority) {
    add_running_time(priority, times.get_running_ms());
    add_ready_time(priority, times.get_ready_ms());
  };
  if (const std::vector<Incident> incidents = state.get_data().incidents.list_incidents();
      !incidents.empty()) {
    const IncidentTimes times = compute_incident_times(incidents.back());
    add_times(times.total, "all");
    for (const auto& [priority, group] : times.by_priority) {
      add_times(group, std::to_string(priority));
    }
  }
}

void add_headroom_metrics(const char* domain, const std::vector<HeadroomShortfall>& shortfalls,
                          MetricSet& metrics) {
  const Labels labels = {{"domain", domain}};
  const HeadroomShortfall worst =
      shortfalls.empty() ? HeadroomShortfall{}
                         : std::ranges::max(shortfalls, {}, &HeadroomShortfall::queued_vm_count);
  metrics.add_sample("loss_survivable", "1 if the loss of any one host or rack is survivable.",
                     shortfalls.empty(), labels);
  metrics.add_sample("loss_queued_vms", "VMs that the worst such loss would leave queued.",
                     worst.queued_vm_count, labels);
  add_resource_metrics("loss_missing", worst.missing, labels,
                       "of the VMs in qfence_loss_queued_vms.", metrics);
}

void add_forecast_metrics(const FleetForecast& forecast, MetricSet& metrics) {
  metrics.add_sample("recovery_objective_seconds", "The setting recovery_objective_ms.",
                     to_seconds(from_milliseconds(forecast.objective_ms)));
  metrics.add_sample("forecast_unmeasured_vms", "VMs whose forecast rests on no timed boot.",
                     forecast.unmeasured_vm_count + forecast.unchecked_vm_count);
  const auto add_ready_time = metrics.add_duration_family(
      "forecast_ready_seconds",
      "Time until the last VM would be ready, after the worst loss of one host or rack.", "domain");
  for (const auto& [name, domain] : {std::pair("host", &forecast.host), {"rack", &forecast.rack}}) {
    metrics.add_sample("forecast_late_vms",
                       "VMs that would miss the objective after the loss of their host or rack.",
                       domain->late_vm_count, {{"domain", name}});
    metrics.add_sample("forecast_unconfirmed_vms",
                       "Further VMs that may miss it, since their boot or storage is unmeasured.",
                       domain->unconfirmed_vm_count, {{"domain", name}});
    add_ready_time(name, domain->slowest_vm ? domain->slowest_vm->ready_ms : 0);
  }
}

}  // namespace

std::string render_metrics(const ClusterView& view, const HeadroomPointer& headroom,
                           const FleetForecast* forecast, std::size_t problem_vm_count,
                           const std::map<int, std::uint64_t>& response_counts) {
  MetricSet metrics;
  if (const Host* self = view.get_state().find_host(view.get_local().self)) {
    add_own_host_metrics(view, *self, metrics);
  }
  add_consensus_metrics(view, metrics);
  add_fleet_metrics(view, metrics);
  add_failover_metrics(view.get_state(), metrics);
  add_vm_metrics(view, metrics);
  add_recovery_metrics(view, problem_vm_count, metrics);
  add_readiness_metrics(view, metrics);
  add_incident_metrics(view.get_state(), metrics);
  add_datastore_metrics(view.get_state(), metrics);
  if (headroom) {
    add_headroom_metrics("host", headroom->headroom.host_shortfalls, metrics);
    add_headroom_metrics("rack", headroom->headroom.rack_shortfalls, metrics);
  }
  if (forecast != nullptr) {
    add_forecast_metrics(*forecast, metrics);
  }
  for (const auto& [status, count] : response_counts) {
    metrics.add_sample("api_responses_total", "API responses by HTTP status.", count,
                       {{"code", std::to_string(status)}});
  }
  return metrics.serialize_text();
}

}  // namespace qfence

#include "daemon/api/cluster_summary.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/state/guests/guest_status.h"
#include "core/state/roll.h"
#include "core/state/rules/eligibility.h"
#include "core/state/service_links.h"
#include "daemon/api/boot_documents.h"
#include "daemon/api/datastore_documents.h"
#include "daemon/api/log_health.h"
#include "daemon/api/recovery_summary.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxListedNameCount = 8;

void count_conditions(const ClusterView& view, const Host& host, ClusterSummary& summary) {
  const bool is_unreachable = view.get_lease_report(host).is_unreachable;
  const bool are_links_up =
      std::ranges::all_of(std::views::iota(0, host.spec->addresses_size()),
                          [&](int link_index) { return view.is_link_up(host, link_index); });
  const std::pair<std::string_view, bool> conditions[] = {
      {"silent", is_unreachable},
      {"draining", host.is_drained || host.is_leaving},
      {"quarantined", host.is_quarantined(view.get_cluster_time_ms())},
      {"storage_failed", host.state == HostState::kOnline && !host.has_storage},
      {"hypervisor_unresponsive",
       host.state == HostState::kOnline && host.is_hypervisor_unresponsive},
      {"link_down", !is_unreachable && host.spec->addresses_size() > 1 && !are_links_up}};
  for (const auto& [name, applies] : conditions) {
    summary.host_counts_by_condition[name] += applies ? 1 : 0;
  }
}

void add_to_rack(const ClusterView& view, const Host& host, std::vector<RackSummary>& racks) {
  const auto existing = std::ranges::find(racks, host.spec->rack(), &RackSummary::name);
  RackSummary& rack =
      existing != racks.end() ? *existing : racks.emplace_back(RackSummary{host.spec->rack()});
  const LeaseHostReport& report = view.get_lease_report(host);
  ++rack.host_count;
  rack.silent_count += report.is_unreachable ? 1 : 0;
  rack.vm_count += host.vm_ids->size();
  if (host.state != HostState::kOnline || report.is_unreachable) {
    return;
  }
  ++rack.online_count;
  rack.capacity += host.capacity;
  rack.reserved += host.reserved;
  if (report.min_remaining_lease) {
    rack.min_remaining_lease =
        std::min(*report.min_remaining_lease, rack.min_remaining_lease.value_or(Duration::max()));
  }
}

void add_fencing_warnings(const ClusterView& view, const ClusterSummary& summary,
                          std::vector<std::string>& warnings) {
  const bool is_disarmed = view.get_state().is_disarmed();
  if (is_disarmed) {
    warnings.emplace_back(
        "the cluster is DISARMED: no host fences itself and no VM is recovered; "
        "run `qfence cluster arm`");
  }
  if (!summary.unconfirmed_arming_hosts.empty()) {
    warnings.push_back(fmt::format(
        "hosts that have not confirmed the {}: {}",
        is_disarmed ? "disarm, and may still fence themselves" : "arm, and cannot be fenced yet",
        format_names(summary.unconfirmed_arming_hosts, kMaxListedNameCount)));
  }
  if (!view.get_local().watchdog && !view.is_witness()) {
    warnings.emplace_back("this host's daemon is not connected to qfence-watchdog");
  } else if (view.get_local().watchdog && !view.get_local().watchdog->device_error.empty()) {
    warnings.push_back("this host takes no lease, because " +
                       view.get_local().watchdog->device_error);
  } else if (view.is_paused()) {
    warnings.emplace_back("this host has no lease, and has paused its VMs");
  } else if (const Host* self = view.get_state().find_host(view.get_local().self);
             self != nullptr && !self->vm_ids->empty() &&
             view.get_local().watchdog->phase != WatchdogPhase::kLeased) {
    warnings.emplace_back("this host has no lease: the VMs that are listed on it do not run here");
  }
}

void add_partition_warning(const ClusterView& view, const ClusterSummary& summary,
                           std::vector<std::string>& warnings) {
  std::vector<std::string> names;
  for (const Host* host : summary.failing_hosts) {
    if (view.has_outlasted_countdown(*host)) {
      names.push_back(host->get_name());
    }
  }
  if (!names.empty()) {
    warnings.push_back(
        fmt::format("this host cannot reach {}, which the cluster has not revoked; compare another "
                    "host's status",
                    format_names(names, kMaxListedNameCount)));
  }
}

void add_slow_device_warning(const ClusterView& view, std::vector<std::string>& warnings) {
  const std::uint32_t lease_ms = view.get_state().get_settings().lease_ms();
  std::vector<std::string> names;
  Duration needed_lease{};
  for (const Host& host : view.get_state().get_hosts()) {
    const LeaseHostReport& report = view.get_lease_report(host);
    if (!report.is_unreachable && report.min_lease > from_milliseconds(lease_ms)) {
      names.push_back(host.get_name());
      needed_lease = std::max(needed_lease, *report.min_lease);
    }
  }
  if (!names.empty()) {
    warnings.push_back(fmt::format(
        "lease_ms={} is too short for the watchdog device of hosts that therefore run no VM: {}; "
        "set "
        "lease_ms to at least {}, or pass qfence-watchdog a shorter --device-timeout-s",
        lease_ms, format_names(names, kMaxListedNameCount), to_milliseconds(needed_lease)));
  }
}

void add_service_link_warning(const ClusterView& view, std::vector<std::string>& warnings) {
  const ClusterState& state = view.get_state();
  if (state.get_settings().service_links().empty() && count_links(state) > 1) {
    warnings.emplace_back(
        "service_links is not set, so VMs stay on a host that has lost their network but not its "
        "other link; run `qfence cluster set service_links=INDEX,...`");
  }
  std::vector<std::string> names;
  for (const Host& host : state.get_hosts()) {
    if (view.get_lease_report(host).lacks_service_link) {
      names.push_back(host.get_name());
    }
  }
  if (!names.empty()) {
    warnings.push_back(fmt::format(
        "hosts without a service link, whose VMs move after {} ms if there is room: {}",
        state.get_settings().service_link_timeout_ms(), format_names(names, kMaxListedNameCount)));
  }
}

void add_maintenance_warnings(const ClusterState& state, std::vector<std::string>& warnings) {
  const auto is_stopped = [&](VmId id) { return state.find_vm(id)->is_stopped_with_cluster(); };
  if (state.are_vms_stopped() ||
      std::ranges::any_of(state.list_vm_ids(VmState::kStopped), is_stopped)) {
    warnings.emplace_back("the VMs stay stopped until `qfence cluster start-vms`");
  }
  if (const cluster_pb::Roll* roll = find_roll(state); roll != nullptr && roll->runner().empty()) {
    warnings.push_back(fmt::format("`qfence host roll` has stopped at batch {} of {}: {}",
                                   roll->batch_index() + 1, roll->batches_size(),
                                   roll->stop_reason()));
  }
}

void add_headroom_warning(std::string_view domain, const std::vector<HeadroomShortfall>& shortfalls,
                          std::vector<std::string>& warnings) {
  if (!shortfalls.empty()) {
    warnings.push_back(describe_shortfall(domain, shortfalls.front()));
  }
}

}  // namespace

ClusterSummary summarize_cluster(const ClusterView& view) {
  ClusterSummary summary;
  for (const HostState state :
       {HostState::kNew, HostState::kOnline, HostState::kRevoked, HostState::kFenced}) {
    summary.host_counts_by_state[get_state_name(state)] = 0;
  }
  for (const Host& host : view.get_state().get_hosts()) {
    ++summary.host_counts_by_state[get_state_name(host.state)];
    count_conditions(view, host, summary);
    if (!host.spec->is_witness()) {
      add_to_rack(view, host, summary.racks);
    } else if (view.get_lease_report(host).is_unreachable) {
      ++summary.silent_witness_count;
    }
    if (view.is_failing(host)) {
      summary.failing_hosts.push_back(&host);
      summary.failing_vm_count += host.vm_ids->size();
    }
    if (!view.has_confirmed_arming(host)) {
      summary.unconfirmed_arming_hosts.push_back(host.get_name());
    }
  }
  return summary;
}

std::optional<std::string> describe_cold_start(const ClusterView& view) {
  const std::optional<ColdStartStatus>& cold_start = view.get_local().node.raft.cold_start;
  if (!cold_start) {
    return std::nullopt;
  }
  return fmt::format(
      "a cold start needs {} voters with a usable state directory, and has {}; missing: {}; start "
      "them, or run `qfence cluster accept-bare-majority`",
      cold_start->required_count, cold_start->counted_count,
      format_names(view.list_host_names(cold_start->missing_hosts), kMaxListedNameCount));
}

std::vector<std::string> list_warnings(const ClusterView& view, const ClusterSummary& summary,
                                       const Headroom* headroom,
                                       const std::vector<const Vm*>& problem_vms) {
  std::vector<std::string> warnings;
  add_fencing_warnings(view, summary, warnings);
  std::ranges::move(list_log_warnings(view), std::back_inserter(warnings));
  if (!problem_vms.empty()) {
    warnings.push_back(fmt::format("VMs that cannot be recovered safely: {}; VM {}: {}",
                                   problem_vms.size(), problem_vms.front()->get_name(),
                                   describe_problem(view.get_state(), *problem_vms.front())));
  }
  if (std::optional<std::string> warning = describe_boot_limit(view.get_state())) {
    warnings.push_back(std::move(*warning));
  }
  add_maintenance_warnings(view.get_state(), warnings);
  add_partition_warning(view, summary, warnings);
  add_slow_device_warning(view, warnings);
  add_service_link_warning(view, warnings);
  if (const auto blockers = list_migration_blockers(view.get_state()); !blockers.empty()) {
    warnings.push_back(format_names(blockers, 1));
  }
  if (const std::string& error = view.get_state().get_data().metadata->webhook.error();
      !error.empty()) {
    warnings.push_back("notifications are not delivered to the webhook: " + error);
  }
  const RecoverySummary recovery = summarize_recovery(view);
  const auto& conditions = summary.host_counts_by_condition;
  const std::pair<std::string_view, std::size_t> counts[] = {
      {"VMs of fenced hosts that need an operator", recovery.stopped_count},
      {"VMs whose start or stop is overdue", recovery.overdue_count},
      {"VMs in the error state", view.get_state().count_vms(VmState::kError)},
      {"VMs whose host violates a hard rule",
       view.get_state().get_data().misplaced_vm_ids.list_ids().size()},
      {"witnesses that are silent", summary.silent_witness_count},
      {"hosts that cannot reach storage", conditions.at("storage_failed")},
      {"hosts whose libvirtd does not answer, and which get no new VM",
       conditions.at("hypervisor_unresponsive")},
      {"hosts with a link down", conditions.at("link_down")},
      {"hosts in quarantine after repeated fences", conditions.at("quarantined")}};
  for (const auto& [description, count] : counts) {
    if (count > 0) {
      warnings.push_back(fmt::format("{}: {}", description, count));
    }
  }
  std::ranges::move(list_datastore_warnings(view.get_state()), std::back_inserter(warnings));
  if (headroom != nullptr) {
    add_headroom_warning("host", headroom->host_shortfalls, warnings);
    add_headroom_warning("rack", headroom->rack_shortfalls, warnings);
  }
  return warnings;
}

}  // namespace qfence

#include "core/agent/host_agent.h"

#include <algorithm>
#include <utility>

#include "core/agent/host_identity.h"
#include "core/state/datastores/nfs_fence.h"
#include "core/state/datastores/storage_fence.h"
#include "core/state/disks/local_storage.h"
#include "formats/domain_xml/secrets.h"

namespace qfence {
namespace {

constexpr Duration kMinResendInterval = 750ms;

// QEMU's errors quote its arguments, and a read-only token can read a failure's text.
void redact_failure(const ClusterState& state, cluster_pb::Command& command) {
  const cluster_pb::ReportInstance& report = command.report_instance();
  const auto phase = static_cast<InstancePhase>(report.phase());
  if (const Vm* vm = state.find_vm(VmId(report.vm()));
      vm != nullptr && (phase == InstancePhase::kStopped || phase == InstancePhase::kSendFailed)) {
    command.mutable_report_instance()->set_detail(
        redact_quoted_secrets(report.detail(), vm->spec->libvirt_xml()));
  }
}

}  // namespace

void HostAgent::handle_watchdog_reconnect() {
  handle_watchdog_status({});
  vm_agent_ = {};
  sent_policy_.reset();
}

void HostAgent::handle_watchdog_status(const WatchdogStatus& status) {
  if (status.incarnation != watchdog_.incarnation || status.join_token != watchdog_.join_token) {
    vm_agent_ = {};
  }
  watchdog_ = status;
  schedule_update();
}

void HostAgent::handle_instance_report(const InstanceReport& report) {
  vm_agent_.handle_report(report);
  readiness_agent_.handle_instance_report(report);
  boot_agent_.handle_instance_report(report);
  schedule_update();
}

void HostAgent::handle_boot_decision(const boot_pb::Decision& decision, MonotonicTime now) {
  boot_agent_.handle_decision(decision, now);
  schedule_update();
}

void HostAgent::handle_ready_verdict(const ready_pb::Verdict& verdict) {
  readiness_agent_.handle_verdict(verdict);
  schedule_update();
}

void HostAgent::handle_storage_health(bool is_reachable) {
  has_storage_ = is_reachable;
  schedule_update();
}

void HostAgent::handle_hypervisor_status(const HypervisorStatus& status) {
  hypervisor_ = status;
  schedule_update();
}

void HostAgent::handle_cpu_sample(const CpuSample& sample, MonotonicTime now) {
  vm_agent_.handle_cpu_sample(sample, now);
  if (vm_agent_.has_waiting_starts()) {
    schedule_update();
  }
}

void HostAgent::handle_path_samples(const std::vector<PathSample>& samples) {
  if (migration_pacer_.handle_samples(samples)) {
    schedule_update();
  }
}

void HostAgent::request_withdrawal(VmId vm, Epoch epoch, bool ends_stalled_launch) {
  vm_agent_.request_withdrawal(vm, epoch, ends_stalled_launch);
  schedule_update();
}

void HostAgent::handle_storage_reply(storage_pb::Reply reply) {
  if (!image_agent_.handle_reply(reply)) {
    datastore_agent_.handle_reply(std::move(reply));
  }
  schedule_update();
}

void HostAgent::handle_applied_entry(const ClusterState& state, const ApplyResult& result) {
  const std::vector<VmId>& local_vms = state.get_vm_ids(self_);
  const auto is_local = [&](VmId id) {
    return std::ranges::binary_search(local_vms, id) || vm_agent_.has_instance(id);
  };
  if (image_agent_.handle_applied_entry(state, result) || result.have_settings_changed ||
      result.has_membership_changed || std::ranges::binary_search(result.changed_hosts, self_) ||
      (!result.changed_hosts.empty() && has_storage_fences(state)) ||
      std::ranges::any_of(result.changed_vms, is_local)) {
    schedule_update();
  }
}

void HostAgent::handle_leader_change() {
  send_times_.clear();
  boot_agent_.handle_leader_change();
  vm_agent_.restart_launch_timeouts();
  schedule_update();
}

void HostAgent::begin_shutdown() {
  is_shutting_down_ = true;
  schedule_update();
}

void HostAgent::set_stops_guests(bool stops_guests) {
  if (std::exchange(stops_guests_, stops_guests) != stops_guests) {
    schedule_update();
  }
}

HostAgentOutput HostAgent::take_output(const ClusterState& state, HostId leader,
                                       Duration round_trip, MonotonicTime now) {
  HostAgentOutput output;
  if (now < next_wakeup_) {
    return output;
  }
  const Host* host = state.find_host(self_);
  ShortLeaseOutput short_lease;
  if (host != nullptr) {
    short_lease = short_lease_agent_.take_output(
        state, *host, is_bound_to(*host) ? &watchdog_.short_lease : nullptr, now);
  }
  next_wakeup_ = short_lease.next_wakeup;
  if (const WatchdogPolicy policy = make_policy(state, std::move(short_lease.policy));
      policy != sent_policy_) {
    output.watchdog_policy = sent_policy_ = policy;
  }
  if (host == nullptr) {
    return output;
  }
  output.leader_commands = make_membership_commands(state, *host);
  if (short_lease.command) {
    output.leader_commands.push_back(std::move(*short_lease.command));
  }
  // In a stall the loss of the storage cannot be committed, and no other host could take a launch.
  if (!leader.is_set() || watchdog_.phase == WatchdogPhase::kFrozen) {
    vm_agent_.restart_launch_timeouts();
  }
  if (watchdog_.phase == WatchdogPhase::kFrozen) {
    freeze_time_ = freeze_time_.value_or(now);
  } else if (const auto freeze_time = std::exchange(freeze_time_, {})) {
    vm_agent_.postpone_shutdown_timeouts(now - *freeze_time);
  }
  // Stops that follow a lost lease are not reported: those VMs wait for Fenced, so that they start
  // elsewhere only after this host's deadline.
  const bool runs_guests = is_bound_to(*host) && host->state == HostState::kOnline &&
                           watchdog_.phase != WatchdogPhase::kFrozen;
  vm_agent_.set_migration_paces(
      migration_pacer_.update_paces(state, runs_guests ? host : nullptr,
                                    std::bind_front(&VmAgent::find_report, &vm_agent_), now));
  if (runs_guests) {
    if (stops_guests_) {
      vm_agent_.abandon_guests();
    }
    vm_agent_.set_lost_claims(datastore_agent_.list_lost_claims());
    short_lease.deferred_vms.merge(list_vms_behind_nfs_fence(state, *host));
    ImageAgentOutput image_output =
        image_agent_.take_output(state, *host, std::bind_front(&VmAgent::find_report, &vm_agent_),
                                 short_lease.deferred_vms, now);
    vm_agent_.set_image_progress(std::move(image_output.progress));
    std::ranges::move(image_output.reports, std::back_inserter(output.leader_commands));
    vm_agent_.set_deferred_vms(std::move(short_lease.deferred_vms));
    vm_agent_.set_boot_directives(boot_agent_.update_boots(state, *host, now));
    output.boot_report = boot_agent_.take_report(now);
    next_wakeup_ = std::min(next_wakeup_, boot_agent_.get_next_wakeup());
    AgentOutput agent_output =
        vm_agent_.reconcile_instances(state, *host, get_launch_limit(hypervisor_.core_count), now);
    output.instance_commands = std::move(agent_output.instance_commands);
    for (cluster_pb::Command& command : agent_output.reports) {
      redact_failure(state, command);
    }
    std::ranges::move(agent_output.reports, std::back_inserter(output.leader_commands));
    DatastoreAgentOutput storage_output = datastore_agent_.take_output(
        state, *host, leader, vm_agent_.list_opened_vms(state, self_), now);
    output.storage_requests = std::move(storage_output.requests);
    std::ranges::move(image_output.requests, std::back_inserter(output.storage_requests));
    std::ranges::move(storage_output.reports, std::back_inserter(output.leader_commands));
    next_wakeup_ = std::min({next_wakeup_, agent_output.next_wakeup, image_output.next_wakeup,
                             storage_output.next_wakeup});
  }
  ReadinessOutput readiness =
      readiness_agent_.take_output(state, runs_guests ? host : nullptr, now);
  output.ready_requests = std::move(readiness.requests);
  std::ranges::move(readiness.reports, std::back_inserter(output.leader_commands));
  next_wakeup_ = std::min(next_wakeup_, readiness.next_wakeup);
  remove_recently_sent(output.leader_commands, round_trip, now);
  return output;
}

bool HostAgent::is_bound_to(const Host& host) const {
  return watchdog_.phase != WatchdogPhase::kStopping &&
         watchdog_.phase != WatchdogPhase::kUnbound && watchdog_.incarnation == host.incarnation &&
         watchdog_.join_token == host.join_token;
}

WatchdogPolicy HostAgent::make_policy(const ClusterState& state,
                                      ShortLeasePolicy short_lease) const {
  const Host* host = state.find_host(self_);
  if (host == nullptr ||
      (watchdog_.incarnation.is_set() && watchdog_.join_token != host->join_token)) {
    return {.join_token = watchdog_.join_token,
            .incarnation = watchdog_.incarnation,
            .is_revoked = true,
            .revocation_reason = "the cluster has no record of this incarnation"};
  }
  WatchdogPolicy policy = state.get_watchdog_policy(self_);
  policy.short_lease = std::move(short_lease);
  return policy;
}

std::vector<cluster_pb::Command> HostAgent::make_membership_commands(const ClusterState& state,
                                                                     const Host& host) const {
  std::vector<cluster_pb::Command> commands;
  const auto add_versions = [&](auto& command) {
    if (state.has_feature_version(3)) {
      command.mutable_versions()->set_daemon(QFENCE_VERSION);
      command.mutable_versions()->set_watchdog(watchdog_.version);
    }
  };
  const bool is_unbound =
      watchdog_.phase == WatchdogPhase::kUnbound && watchdog_.join_token != host.join_token;
  // Sent before the previous incarnation is fenced, so that the leader can commit both together.
  if (is_unbound && !host.is_retired && !is_shutting_down_) {
    cluster_pb::Join& join = *commands.emplace_back().mutable_join();
    join.set_host(self_.get_value());
    join.set_join_token(watchdog_.join_token);
    join.set_previous_incarnation(host.incarnation.get_value());
    join.set_memory_mib(capacity_.memory_mib);
    join.set_vcpus(capacity_.vcpus);
    join.set_last_fence_reason(watchdog_.last_fence_reason);
    add_versions(join);
  }
  const std::uint64_t generation = state.get_arm_generation();
  const bool is_online = is_bound_to(host) && host.state == HostState::kOnline;
  // After a reboot, this revokes the previous incarnation without waiting for the voters.
  const bool needs_revocation = host.state == HostState::kOnline;
  if ((is_unbound && (host.may_be_disarmed || needs_revocation)) ||
      (is_online && watchdog_.arm_generation == generation &&
       host.acknowledged_arm_generation < generation)) {
    auto& acknowledgement =
        identify_host(commands.emplace_back().mutable_acknowledge_arming(), host);
    acknowledgement.set_generation(generation);
    acknowledgement.set_is_abandoned(is_unbound);
  }
  if (is_online && host.has_storage != has_storage_) {
    identify_host(commands.emplace_back().mutable_report_storage(), host)
        .set_is_reachable(has_storage_);
  }
  const std::uint32_t link_mbit_s = state.has_feature_version(3) ? hypervisor_.link_mbit_s : 0;
  const bool has_new_version =
      state.has_feature_version(3) &&
      (*host.daemon_version != QFENCE_VERSION || *host.watchdog_version != watchdog_.version);
  if (is_online && (host.is_hypervisor_unresponsive == hypervisor_.is_responsive ||
                    has_new_version || host.link_mbit_s != link_mbit_s ||
                    (*host.offers != hypervisor_.offers &&
                     *host.offers != merge_local_offers(state, host.id, hypervisor_.offers)))) {
    auto& report = identify_host(commands.emplace_back().mutable_report_hypervisor(), host);
    report.set_is_responsive(hypervisor_.is_responsive);
    report.set_link_mbit_s(link_mbit_s);
    report.mutable_offers()->Assign(hypervisor_.offers.begin(), hypervisor_.offers.end());
    add_versions(report);
  }
  if (is_online && host.is_leaving != is_shutting_down_) {
    identify_host(commands.emplace_back().mutable_leave(), host).set_cancel(!is_shutting_down_);
  }
  return commands;
}

void HostAgent::remove_recently_sent(std::vector<cluster_pb::Command>& commands,
                                     Duration round_trip, MonotonicTime now) {
  const std::map<std::string, MonotonicTime> previous_times = std::exchange(send_times_, {});
  std::erase_if(commands, [&](const cluster_pb::Command& command) {
    std::string key = command.SerializeAsString();
    const auto previous = previous_times.find(key);
    const Duration interval = kMinResendInterval + round_trip;
    const bool is_recent = previous != previous_times.end() && now < previous->second + interval;
    const MonotonicTime send_time = is_recent ? previous->second : now;
    send_times_.emplace(std::move(key), send_time);
    // The interval shrinks when a congestion ends, so it is evaluated again before then.
    next_wakeup_ = std::min({next_wakeup_, send_time + interval, now + 2 * kMinResendInterval});
    return is_recent;
  });
}

}  // namespace qfence

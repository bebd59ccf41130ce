#include "simulation/simulated_cluster.h"

#include "core/routing/request_compression.h"
#include "core/state/commands.h"
#include "core/state/founding.h"
#include "simulation/upgrade_checker.h"
#include "simulation/violation.h"

namespace qfence {

ShortLeaseTimers get_short_lease_timers(const SimulationOptions& options) {
  const WatchdogCoreConfig config = make_watchdog_config(options.device_countdown);
  return derive_short_lease_timers(options.failover_delay,
                                   options.device_countdown > 0s
                                       ? config.min_stop_budget + config.extra_stop_budget
                                       : kDefaultShortStopBudget,
                                   config.reset_latency);
}

cluster_pb::HostSpec make_host_spec(HostId id, std::size_t link_count) {
  cluster_pb::HostSpec spec;
  spec.set_name(fmt::format("h{}", id));
  spec.set_rack(fmt::format("r{}", id.get_value() % 4));
  for (std::size_t link = 0; link < link_count; ++link) {
    spec.add_addresses(
        fmt::format("127.{}.{}.{}:7000", id.get_value() / 256, link, id.get_value() % 256));
  }
  spec.set_api_address(fmt::format("127.{}.0.{}:7001", id.get_value() / 256, id.get_value() % 256));
  spec.set_memory_mib(kSimulatedHostCapacity.memory_mib);
  spec.set_vcpus(kSimulatedHostCapacity.vcpus);
  return spec;
}

cluster_pb::VmSpec make_vm_spec(const std::string& name, std::uint64_t memory_mib) {
  cluster_pb::VmSpec spec;
  spec.set_name(name);
  spec.set_memory_mib(memory_mib);
  spec.set_vcpus(1);
  return spec;
}

SimulatedCluster::SimulatedCluster(const SimulationOptions& options)
    : options_(options), environment_(options.seed) {
  environment_.is_tracing = options.is_tracing;
  cluster_pb::Founding founding;
  founding.set_cluster_id("simulation");
  founding.set_cluster_name("simulation");
  founding.mutable_settings()->set_lease_ms(to_milliseconds(options.lease));
  founding.mutable_settings()->set_failover_delay_ms(to_milliseconds(options.failover_delay));
  if (options.uses_aggregated_rounds) {
    founding.mutable_settings()->set_renewal_mode(cluster_pb::Settings::AGGREGATED);
  }
  founding.mutable_settings()->set_on_lease_loss(
      options.pauses_on_lease_loss ? cluster_pb::Settings::PAUSE : cluster_pb::Settings::KILL);
  environment_.network.set_link_count(options.link_count);
  for (std::size_t link = 0; link < options.link_count; ++link) {
    if (options.service_links[link]) {
      founding.mutable_settings()->add_service_links(link);
    }
  }
  for (std::size_t index = 1; index <= options.host_count; ++index) {
    cluster_pb::HostSpec& spec = *founding.add_hosts() =
        make_host_spec(HostId(index), options.link_count);
    environment_.outdated_hosts[index] = options.is_upgrade;
    if (options.has_witness && index == options.host_count) {
      spec.set_is_witness(true);
      environment_.slots.set_witness(HostId(index));
      spec.clear_rack();
      spec.clear_memory_mib();
      spec.clear_vcpus();
    }
  }
  const Result<ClusterState> state = make_founding_state(founding, 0);
  QFENCE_REQUIRE(state.has_value(), "cannot found the cluster: {}", state.error().message);
  state_ = options.is_upgrade ? make_previous_version_state(*state) : *state;
  const StoredState disk =
      make_founding_state(make_configuration(state_), state_.encode_snapshot());
  for (const HostId id : get_voters()) {
    get_host(id).get_daemon().get_disk() = disk;
  }
  for (auto& [id, host] : hosts_) {
    host.start_processes();
  }
}

void SimulatedCluster::advance_time(Duration duration) {
  environment_.scheduler.advance_time(duration);
}

bool SimulatedCluster::run_until(const std::function<bool()>& condition, Duration timeout) {
  const TrueTime end_time = environment_.get_time() + timeout;
  while (!condition()) {
    if (environment_.get_time() >= end_time) {
      return false;
    }
    advance_time(100ms);
  }
  return true;
}

RequestId SimulatedCluster::submit_change(HostId via, const cluster_pb::Command& command,
                                          const std::string& idempotency_key) {
  if (command.has_add_host() || command.has_remove_host()) {
    may_change_voters_ = true;
    isolation_end_times_.clear();
    environment_.requests.record_heal();
  }
  const RequestId id =
      environment_.requests.record_invocation(false, idempotency_key, isolation_end_times_[via]);
  if (environment_.is_tracing) {
    environment_.trace_event("request {} via host {}: {} {}", id, via, get_operation_name(command),
                             describe_subject(command));
  }
  const std::size_t max_bytes = options_.daemon.max_uncompressed_request_bytes;
  get_host(via).get_daemon().run_on_node([=](Node& node, MonotonicTime now) {
    ChangeRequest request{command, "operator", idempotency_key};
    compress_large_inventory(node.get_state(), request, max_bytes);
    node.submit_change(id, std::move(request), now);
  });
  return id;
}

RequestId SimulatedCluster::submit_read(HostId via) {
  const RequestId id = environment_.requests.record_invocation(true, "", isolation_end_times_[via]);
  environment_.trace_event("request {} via host {}: read", id, via);
  get_host(via).get_daemon().run_on_node(
      [id](Node& node, MonotonicTime now) { node.submit_read(id, now); });
  return id;
}

Status SimulatedCluster::wait_for_outcome(RequestId id) {
  const std::optional<RequestOutcome>& outcome = environment_.requests.get_outcome(id);
  QFENCE_REQUIRE(run_until([&] { return outcome.has_value(); }, 61s),
                 "P4: request {} has no outcome", id);
  return outcome->status;
}

void SimulatedCluster::commit_change(HostId via, const cluster_pb::Command& command) {
  const Status status = wait_for_outcome(submit_change(via, command));
  QFENCE_REQUIRE(status.has_value(), "progress: a change via healthy host {} failed: {}", via,
                 status.error().message);
}

void SimulatedCluster::partition_hosts(const std::vector<HostId>& hosts, Duration duration) {
  const TrueTime end_time = environment_.get_time() + duration;
  environment_.network.add_fault(
      {.hosts = make_host_set(hosts), .peers = ~make_host_set(hosts), .end_time = end_time});
  if (!may_change_voters_ && 2 * hosts.size() <= options_.host_count) {
    for (const HostId host : hosts) {
      isolation_end_times_[host] = std::max(isolation_end_times_[host], end_time);
    }
  }
}

void SimulatedCluster::cut_storage(const std::vector<HostId>& hosts, Duration duration) {
  environment_.slots.get_network().add_fault(
      {.hosts = make_host_set(hosts), .end_time = environment_.get_time() + duration});
}

void SimulatedCluster::heal_network() {
  environment_.slots.get_network().remove_faults();
  environment_.network.remove_faults();
  environment_.requests.record_heal();
  isolation_end_times_.clear();
}

SimulatedHost& SimulatedCluster::get_host(HostId id) {
  return hosts_
      .try_emplace(id, environment_, id, kSimulatedHostCapacity, options_.daemon,
                   options_.device_countdown)
      .first->second;
}

const ClusterState& SimulatedCluster::get_state() {
  for (auto& [id, host] : hosts_) {
    const Node* node = host.get_daemon().find_node();
    if (node != nullptr && node->get_state().get_revision() > state_.get_revision()) {
      state_ = node->get_state();
    }
  }
  return state_;
}

std::vector<HostId> SimulatedCluster::get_voters() {
  return make_configuration(get_state()).voters;
}

HostId SimulatedCluster::find_leader() {
  std::pair<Term, HostId> newest;
  for (auto& [id, host] : hosts_) {
    const Node* node = host.get_daemon().find_node();
    if (node != nullptr && node->get_raft().is_leader()) {
      newest = std::max(newest, {node->get_raft().get_term(), id});
    }
  }
  return newest.second;
}

}  // namespace qfence

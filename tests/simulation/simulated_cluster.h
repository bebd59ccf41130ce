#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "simulation/simulated_host.h"

namespace qfence {

struct SimulationOptions {
  std::uint64_t seed = 1;
  std::size_t host_count = 5;  // Includes the witness, which is the last host.
  bool has_witness = false;
  Duration lease = 8s;
  Duration failover_delay{};  // 0 keeps every host on the long lease.
  bool pauses_on_lease_loss = false;
  Duration device_countdown{};  // Of each host's watchdog device. 0 selects the lab's timer.
  bool uses_aggregated_rounds = false;
  DaemonOptions daemon;
  bool is_tracing = false;
  std::size_t link_count = 1;
  LinkSet service_links;
  // Of a random run. Most of its guests have their disk there.
  std::optional<cluster_pb::DatastoreSpec> datastore;
  bool is_upgrade =
      false;  // The cluster starts at the previous feature version, with outdated hosts.
};

// Precondition: options.failover_delay is not 0.
ShortLeaseTimers get_short_lease_timers(const SimulationOptions& options);

inline constexpr Resources kSimulatedHostCapacity{16384, 16};

// Host N is named "hN", and is in one of four racks.
cluster_pb::HostSpec make_host_spec(HostId id, std::size_t link_count = 1);
cluster_pb::VmSpec make_vm_spec(const std::string& name, std::uint64_t memory_mib);

// A cluster of production nodes, lease engines and watchdog cores in virtual time. Any method that
// advances time throws if a promise or an invariant is violated.
class SimulatedCluster {
 public:
  explicit SimulatedCluster(const SimulationOptions& options);

  void advance_time(Duration duration);
  // Returns false if `condition` is still false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout);

  RequestId submit_change(HostId via, const cluster_pb::Command& command,
                          const std::string& idempotency_key = "");
  RequestId submit_read(HostId via);
  Status wait_for_outcome(RequestId id);
  // Throws unless the change succeeds.
  void commit_change(HostId via, const cluster_pb::Command& command);

  // Cuts `hosts` off from all others, in both directions.
  void partition_hosts(const std::vector<HostId>& hosts, Duration duration = 1000h);
  // Cuts `hosts` off from every shard and datastore.
  void cut_storage(const std::vector<HostId>& hosts, Duration duration = 1000h);
  // Ends the faults of the cluster network and of the storage network.
  void heal_network();
  // The machine of a host that was added later is created powered off, with an empty disk.
  SimulatedHost& get_host(HostId id);

  // The newest state that any host has applied.
  const ClusterState& get_state();
  std::vector<HostId> get_voters();
  HostId find_leader();
  Environment& get_environment() { return environment_; }
  const SimulationOptions& get_options() const { return options_; }

 private:
  SimulationOptions options_;
  Environment environment_;
  std::map<HostId, SimulatedHost> hosts_;
  std::map<HostId, TrueTime> isolation_end_times_;
  bool may_change_voters_ = false;  // Then a side of a partition can become the majority.
  ClusterState state_;
};

}  // namespace qfence

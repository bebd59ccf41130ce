#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/agent/boot_agent.h"
#include "core/agent/migration_pacer.h"
#include "core/agent/readiness_agent.h"
#include "core/agent/short_lease_agent.h"
#include "core/agent/vm_agent.h"
#include "core/state/cluster_state.h"
#include "core/storage/datastore_agent.h"

namespace qfence {

struct HypervisorStatus {
  std::size_t core_count = 0;
  bool is_responsive = true;
  std::vector<std::string> offers;  // A result of normalize_offers().
  std::uint32_t link_mbit_s = 0;
};

struct HostAgentOutput {
  std::optional<WatchdogPolicy> watchdog_policy;
  std::vector<InstanceCommand> instance_commands;
  std::vector<cluster_pb::Command> leader_commands;
  std::vector<storage_pb::Request> storage_requests;
  std::vector<ready_pb::Request> ready_requests;
  std::optional<boot_pb::Report> boot_report;  // For the leader.
};

// Represents this host in the cluster: joins, passes the committed membership to the watchdog, runs
// the VM agent, and repeats each report to the leader until the committed state reflects it.
class HostAgent {
 public:
  // shard_count: of the block service, in this host's configuration.
  explicit HostAgent(HostId self, std::uint32_t shard_count = 0)
      : self_(self), short_lease_agent_(shard_count) {}

  void handle_watchdog_reconnect();
  void handle_watchdog_status(const WatchdogStatus& status);
  void handle_instance_report(const InstanceReport& report);
  void handle_storage_health(bool is_reachable);
  void handle_storage_reply(storage_pb::Reply reply);
  void handle_ready_verdict(const ready_pb::Verdict& verdict);
  void handle_boot_decision(const boot_pb::Decision& decision, MonotonicTime now);
  void handle_hypervisor_status(const HypervisorStatus& status);
  void handle_cpu_sample(const CpuSample& sample, MonotonicTime now);
  void handle_path_samples(const std::vector<PathSample>& samples);
  void request_withdrawal(VmId vm, Epoch epoch, bool ends_stalled_launch);
  void handle_applied_entry(const ClusterState& state, const ApplyResult& result);
  // Also for an installed snapshot: evaluates everything again, and resends at once.
  void handle_leader_change();
  void set_detected_capacity(Resources capacity) { capacity_ = capacity; }
  void begin_shutdown();
  // While it is set, each guest is shut down without a commit.
  void set_stops_guests(bool stops_guests);
  bool has_stopped_guests() const { return stops_guests_ && vm_agent_.have_all_stopped(); }

  // Precondition: `state` was up to date at some time after this daemon started.
  HostAgentOutput take_output(const ClusterState& state, HostId leader, Duration round_trip,
                              MonotonicTime now);
  MonotonicTime get_next_wakeup() const { return next_wakeup_; }
  const WatchdogStatus& get_watchdog_status() const { return watchdog_; }
  LaunchStatus get_launch_status(MonotonicTime now) const {
    return vm_agent_.get_launch_status(now);
  }
  std::vector<HostId> list_migration_targets() const { return migration_pacer_.list_targets(); }
  bool is_shutting_down() const { return is_shutting_down_; }

 private:
  void schedule_update() { next_wakeup_ = {}; }
  bool is_bound_to(const Host& host) const;
  WatchdogPolicy make_policy(const ClusterState& state, ShortLeasePolicy short_lease) const;
  std::vector<cluster_pb::Command> make_membership_commands(const ClusterState& state,
                                                            const Host& host) const;
  void remove_recently_sent(std::vector<cluster_pb::Command>& commands, Duration round_trip,
                            MonotonicTime now);

  HostId self_;
  Resources capacity_;
  HypervisorStatus hypervisor_;
  WatchdogStatus watchdog_;
  std::optional<WatchdogPolicy> sent_policy_;
  VmAgent vm_agent_;
  ImageAgent image_agent_;
  DatastoreAgent datastore_agent_;
  ReadinessAgent readiness_agent_;
  BootAgent boot_agent_;
  MigrationPacer migration_pacer_;
  ShortLeaseAgent short_lease_agent_;
  bool has_storage_ = true;
  bool is_shutting_down_ = false;
  bool stops_guests_ = false;
  std::map<std::string, MonotonicTime> send_times_;  // By serialized command.
  MonotonicTime next_wakeup_;
  std::optional<MonotonicTime> freeze_time_;  // Set while the watchdog is in kFrozen.
};

}  // namespace qfence

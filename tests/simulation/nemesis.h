#pragma once

#include <map>
#include <set>
#include <vector>

#include "simulation/simulated_cluster.h"

namespace qfence {

// Injects random faults. Each seed enables a random subset of the kinds, so that some seeds combine
// a few kinds intensely. It stays within the documented tolerance for old and empty disks.
class Nemesis {
 public:
  explicit Nemesis(SimulatedCluster& cluster);

  // Makes delayed packets and launches frequent.
  void prefer_delays();
  void inject_fault();
  // Ends the faults that do not end by themselves.
  void stop_faults();
  // By this time every pause and stall has ended.
  TrueTime get_end_time() const { return end_time_; }
  bool has_restored_old_disk() const { return has_restored_old_disk_; }

 private:
  using Fault = void (Nemesis::*)(const std::vector<HostId>&, Duration);
  struct FaultKind {
    const char* name;
    Fault inject;
  };

  void partition_hosts(const std::vector<HostId>& hosts, Duration duration);
  void cut_some_paths(const std::vector<HostId>& hosts, Duration duration);
  void black_out_hosts(const std::vector<HostId>& hosts, Duration duration);
  void degrade_links(const std::vector<HostId>& hosts, Duration duration);
  void cut_one_link(const std::vector<HostId>& hosts, Duration duration);
  void cut_power(const std::vector<HostId>& hosts, Duration duration);
  void kill_daemons(const std::vector<HostId>& hosts, Duration duration);
  void kill_watchdogs(const std::vector<HostId>& hosts, Duration duration);
  void replace_disks(const std::vector<HostId>& hosts, Duration duration);
  void pause_processes(const std::vector<HostId>& hosts, Duration duration);
  void stall_disks(const std::vector<HostId>& hosts, Duration duration);
  void restart_on_stalled_disks(const std::vector<HostId>& hosts, Duration duration);
  void cut_storage(const std::vector<HostId>& hosts, Duration duration);
  void crash_vms(const std::vector<HostId>& hosts, Duration duration);
  void hang_vm_operations(const std::vector<HostId>& hosts, Duration duration);
  void delay_launch(const std::vector<HostId>& hosts, Duration duration);
  void shut_down_host(const std::vector<HostId>& hosts, Duration duration);
  void add_hosts(const std::vector<HostId>& hosts, Duration duration);
  void remove_host(const std::vector<HostId>& hosts, Duration duration);
  void rotate_keys(const std::vector<HostId>& hosts, Duration duration);
  void change_lease(const std::vector<HostId>& hosts, Duration duration);
  void disarm_cluster(const std::vector<HostId>& hosts, Duration duration);
  void upgrade_hosts(const std::vector<HostId>& hosts, Duration duration);

  // In nemesis_short_lease.cc.
  void add_short_lease_faults();
  void silence_hosts(const std::vector<HostId>& hosts, Duration duration);
  void outlast_short_lease(const std::vector<HostId>& hosts, Duration duration);
  void delay_wins(const std::vector<HostId>& hosts, Duration duration);
  void delay_marks(const std::vector<HostId>& hosts, Duration duration);
  void cut_slot_stores(const std::vector<HostId>& hosts, Duration duration);
  void degrade_slot_stores(const std::vector<HostId>& hosts, Duration duration);
  void interrupt_slot_stores(const std::vector<HostId>& hosts, Duration duration);
  void break_slot_writers(const std::vector<HostId>& hosts, Duration duration);
  void erase_slots(const std::vector<HostId>& hosts, Duration duration);
  void change_failover_delay(const std::vector<HostId>& hosts, Duration duration);
  void hold_hosts(const std::vector<HostId>& hosts, Duration duration);
  void confirm_powered_off(const std::vector<HostId>& hosts, Duration duration);
  Duration draw_duration_near_timer();
  HostSet draw_slot_stores();

  Duration draw_duration();
  std::vector<HostId> draw_hosts();
  void submit_command(const cluster_pb::Command& command);
  // The task is skipped after stop_faults.
  void schedule_task(Duration delay, const Task& task);
  void schedule_restart(HostId host, Duration delay);
  bool can_damage_disk();
  bool can_restore_disk(const StoredState& disk);

  SimulatedCluster& cluster_;
  Environment& environment_;
  Random& random_;
  std::vector<FaultKind> kinds_;
  std::map<HostId, StoredState> old_disks_;
  std::set<HostId> damaged_hosts_;  // Their disk is old or empty, and they have not recovered.
  std::size_t added_host_count_ = 0;
  std::size_t removed_host_count_ = 0;
  TrueTime end_time_{};
  bool has_restored_old_disk_ = false;
  // One run has at most one of these.
  bool has_disarmed_ = false;
  bool has_confirmed_off_ = false;
  bool is_stopped_ = false;
};

}  // namespace qfence

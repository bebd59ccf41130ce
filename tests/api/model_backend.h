#pragma once

#include <functional>
#include <string_view>
#include <vector>

#include "cluster_model/cluster_model.h"
#include "daemon/api/api_backend.h"

namespace qfence {

// A backend whose cluster commits at once. It answers as the model's last host, which leads.
class ModelBackend : public ApiBackend {
 public:
  static constexpr const char* kAdminToken = "admin-secret";
  static constexpr const char* kReadOnlyToken = "viewer-secret";

  // Each host has capacity for 64 of the VMs vm-1, vm-2, ..., which are running.
  ModelBackend(int rack_count, int hosts_per_rack, int vm_count);

  void submit_observed_change(ChangeRequest request, ChangeCallback done) override;
  void submit_read(StatusCallback done) override;
  void accept_bare_majority(StatusCallback done) override;
  void read_uncommitted_state(std::function<void(UncommittedState)> done) override;
  std::shared_ptr<const ClusterState> get_local_state() override;
  LocalView get_local_view() override;
  std::int64_t read_wall_time_ms() const override { return local_wall_time_ms; }

  void mark_rack_unreachable(std::string_view rack);

  std::int64_t local_wall_time_ms = 0;
  ClusterModel model;
  std::set<HostId> presumed_alive_hosts;
  std::function<void(EventList)> publish_events;
  std::optional<cluster_pb::Command> unapplied_command;   // The next linearizable read applies it.
  std::optional<cluster_pb::Command> concurrent_command;  // Commits just before the next change.
  bool is_behind = false;                                 // Reads fail although a majority answers.
  MonotonicTime lease_report_time;
  std::optional<Duration> tolerated_blackout;  // What each reachable host announces.

 private:
  std::shared_ptr<const LeaseReport> make_lease_report();
  Status check_quorum();
};

}  // namespace qfence

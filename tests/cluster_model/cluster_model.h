#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "cluster_model/command_builders.h"
#include "core/placement/planner.h"

namespace qfence {

// A ClusterState with a manual clock, a leader that plans on demand, and agents that obey at once.
// A function that returns no ApplyResult throws if the state refuses its command.
class ClusterModel {
 public:
  using EntryObserver = std::function<void(LogIndex, const cluster_pb::Entry&)>;

  // Founds the cluster and joins every host.
  explicit ClusterModel(const std::vector<cluster_pb::HostSpec>& hosts);
  explicit ClusterModel(ClusterState founding_state);

  // For a test of the rules by which an earlier release's entries are replayed. Call it first.
  void lower_feature_version(std::uint32_t version);
  // `observer` receives each entry before it is applied, with its commands instead of a delta.
  void set_entry_observer(EntryObserver observer) { entry_observer_ = std::move(observer); }
  ApplyResult apply_entry(cluster_pb::Entry entry);
  ApplyResult submit(const cluster_pb::Command& command, const std::string& idempotency_key = {});
  ApplyResult submit(const std::string& text, const std::string& idempotency_key = {});
  void execute(const cluster_pb::Command& command);
  void execute(const std::string& text);
  void add_vm(const std::string& name, const Resources& size, std::uint32_t priority = 500,
              const std::string& initial_host = {});

  void join_host(std::string_view name);
  void revoke_host(std::string_view name);
  // Revokes the host first if it is online.
  void fence_host(std::string_view name);
  void fence_rack(std::string_view rack);
  void mark_host_unreachable(std::string_view name);
  // Submits "`operation` { host: ID incarnation: CURRENT `fields` }".
  ApplyResult submit_for_host(std::string_view operation, std::string_view name,
                              std::string_view fields = {});
  // Reports on the instance that the state expects on `host`.
  ApplyResult report_instance(std::string_view host, std::string_view vm, InstancePhase phase,
                              StopCause cause = StopCause::kNone);

  // Includes the admission check of an automatic move.
  Plan compute_plan() const;
  void apply_plan(const Plan& decisions);
  // Computes and applies one plan, and returns it.
  Plan run_planner();
  // Each reachable host reaches its goals. Returns the number of reports.
  std::size_t run_agents();
  // Alternates the planner and the agents until neither acts. The time does not advance.
  void settle();
  void advance_time(std::int64_t duration_ms);

  const ClusterState& get_state() const { return state_; }
  HostHealth& get_health() { return health_; }
  std::int64_t get_time_ms() const { return now_ms_; }
  const Vm& get_vm(std::string_view name) const;
  const Host& get_host(std::string_view name) const;
  // The name of the VM's host if it is running, and otherwise the name of its state.
  std::string locate_vm(std::string_view name) const;

 private:
  ClusterState state_;
  HostHealth health_;
  PlanHints hints_;
  EntryObserver entry_observer_;
  std::int64_t now_ms_ = 1;
  std::uint64_t last_join_token_ = 0;
};

}  // namespace qfence

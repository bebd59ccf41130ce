#pragma once

// The actions for VMs that have an instance.

#include <map>
#include <optional>
#include <vector>

#include "core/placement/problem.h"
#include "core/placement/stop_gate.h"

namespace qfence {

// A running VM with the other active members of its affinity group.
struct Resident {
  const Vm* vm = nullptr;
  Resources size;
  std::size_t vm_count = 1;
};

// Set if the planner may move `vm` and its group although nothing forces them to leave. Only one
// member stands for a group. With `allows_restart`, a VM without live_migration qualifies too.
std::optional<Resident> find_movable_resident(PlanContext& context, const Vm& vm,
                                              bool allows_restart = false);

// The members of the affinity group of the queued `vm` that have a host, as one demand. Set if all
// of them run on one host, and may migrate live.
std::optional<Demand> find_movable_members(PlanContext& context, const Vm& vm);

// Issues moves within the migration slots of their two hosts and max_migrations_per_cluster. It
// refers to `context`.
class Mover {
 public:
  explicit Mover(PlanContext& context);

  // Moves all VMs of `demand` or, if a limit or a back-off applies, none, and returns whether it
  // did. A move with a `purpose` is optional, and only such a move waits for the cluster's limit.
  // The members of an affinity group beyond a limit get a queued migration, and with
  // queues_at_limit all VMs do.
  bool move_vms(const Demand& demand, const Host& destination,
                cluster_pb::PlanAction::Purpose purpose = cluster_pb::PlanAction::EVACUATION,
                bool queues_at_limit = false);
  // Evacuations do not delay the migrations that make room for a recovery.
  bool is_cluster_at_limit(
      cluster_pb::PlanAction::Purpose purpose = cluster_pb::PlanAction::REBALANCING) const;
  // Begins as many migrations of a ChangeVms as both limits permit.
  void begin_queued_migrations();
  // The same for the members of an affinity group whose move exceeded a limit.
  void continue_group_migrations();
  bool has_deferred_stop() const { return stop_gate_.has_deferred_stop(); }

 private:
  // The migrations of one host in one direction.
  struct LinkLoad {
    std::size_t migration_count = 0;
    std::size_t defragmentation_count = 0;
    bool is_congested = false;
  };

  bool has_free_slot(const Host& host, const LinkLoad& load, bool is_defragmentation) const;
  bool has_free_slots(const Vm& vm, const Host& destination, bool is_defragmentation);
  void take_slots(const Vm& vm, HostId destination, bool is_defragmentation);
  void advance_queued_migration(const Vm& vm);

  PlanContext* context_;
  StopGate stop_gate_{*context_};
  std::map<HostId, LinkLoad> outgoing_loads_;
  std::map<HostId, LinkLoad> incoming_loads_;
  std::size_t move_count_ = 0;
  std::size_t evacuation_count_ = 0;  // The part of move_count_ that ignores the cluster's limit.
};

}  // namespace qfence

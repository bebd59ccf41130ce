#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <vector>

#include "core/placement/plan_context.h"

namespace qfence {

// The commands of a plan that was computed on a copy of the state, until they are appended.
//
// The state refuses an action that would overcommit a host or break a rule. This also removes those
// that it would accept although they are obsolete: a stop whose cause may have ended, and a
// placement that may take the capacity of a higher priority.
class PendingPlan {
 public:
  // `plan` is the result of compute_plan() for the other arguments. Takes O(its demands).
  PendingPlan(ClusterState state, HostHealth health, Plan plan);

  // Without its commands.
  Plan& get_plan() { return plan_; }
  bool is_complete() const { return actions_.empty(); }
  bool has_lost_action() const { return has_lost_action_; }

  // Validates about max_count of the remaining commands, and returns the valid ones, in the plan's
  // order.
  std::vector<cluster_pb::Command> take_commands(const PlanContext& current, std::size_t max_count);
  // `state` is that of take_commands(), with its result applied. Returns the former base state.
  ClusterState set_base_state(ClusterState state) { return std::exchange(base_, std::move(state)); }

 private:
  struct Action {
    cluster_pb::Command command;
    VmId vm;                 // Unset unless it is a PlanAction.
    HostId destination;      // Unset unless it takes capacity there.
    Resources size;          // What it takes.
    std::int64_t rank = -1;  // The priority of a VM that awaits its start. Others yield to all.
    bool is_valid = true;
  };
  struct UnplacedVm {
    std::uint32_t priority = 0;
    Resources size;
  };
  // Since the plan's start, apart from its own commands.
  struct Changes {
    bool has_policy_changed = false;          // The settings or the rules.
    bool has_host_improved = false;           // One may hold a VM that it could not.
    std::vector<bool> has_condition_changed;  // By host id.
  };

  void record_changes(const PlanContext& current);
  std::size_t count_next_actions(const RuleSet& rule_set, std::size_t max_count) const;
  void subtract_action(const Action& action);
  bool is_action_valid(const PlanContext& current, const Action& action) const;
  bool is_disruption_needed(const PlanContext& current, const cluster_pb::PlanAction& action) const;
  bool is_newly_forbidden(const ClusterState& state, const Action& action) const;
  std::size_t remove_invalid_actions(const PlanContext& current, std::size_t count);
  std::size_t remove_outranked_actions(const PlanContext& current, std::size_t count);
  std::size_t remove_actions(std::size_t tested_count, std::size_t count,
                             const std::function<bool(const Action&)>& is_removed);
  std::vector<const Vm*> list_unconsidered_vms(const PlanContext& current) const;
  std::optional<std::uint32_t> find_unconsidered_priority(const PlanContext& current) const;
  std::optional<std::uint32_t> find_unplaced_priority(const PlanContext& current) const;

  ClusterState planned_state_;
  ClusterState base_;  // The state after the latest commands.
  HostHealth health_;  // As of base_.
  Changes changes_;
  bool is_stale_ = false;
  bool have_claims_changed_ = false;  // As of the current take_commands().
  Plan plan_;
  std::deque<Action> actions_;
  VmIdSet considered_vms_;  // The plan has decided on them.
  // Those that got no host, by descending priority, without any that is larger than an earlier one.
  std::vector<UnplacedVm> unplaced_vms_;
  std::vector<Resources> claimed_;  // By host id: what actions_ and the plan's claims take.
  bool has_lost_action_ = false;
};

}  // namespace qfence

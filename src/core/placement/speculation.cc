#include "core/placement/speculation.h"

#include "core/placement/plan_context.h"
#include "core/state/commands.h"

namespace qfence {
namespace {

// A further round follows only from a stop, and each preemption stops strictly lower priorities.
constexpr int kMaxRoundCount = 16;

void confirm_stops(const PlanContext& context, cluster_pb::Entry& entry) {
  for (const VmId id : context.state.list_vm_ids(VmState::kStopping)) {
    const Vm& vm = *context.state.find_vm(id);
    if (const Host& host = *context.state.find_host(vm.host); context.is_reachable(host)) {
      *entry.add_commands() =
          make_report_command(host.id, host.incarnation,
                              {id, vm.epoch, InstancePhase::kStopped, StopCause::kRequested});
    }
  }
}

}  // namespace

void settle_placements(ClusterState& state, const HostHealth& health) {
  const std::int64_t now_ms =
      std::max(state.get_cluster_time_ms(), state.get_data().failure_window_end_ms);
  cluster_pb::Entry entry;
  entry.set_cluster_time_ms(now_ms);
  for (int round = 0; round < kMaxRoundCount; ++round) {
    entry.clear_commands();
    for (cluster_pb::Command& command : plan(state, health, now_ms).commands) {
      *entry.add_commands() = std::move(command);
    }
    state.apply(state.get_revision().get_next(), entry);
    entry.clear_commands();
    confirm_stops({state, health, now_ms}, entry);
    if (entry.commands().empty()) {
      return;
    }
    state.apply(state.get_revision().get_next(), entry);
  }
}

}  // namespace qfence

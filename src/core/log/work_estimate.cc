#include "core/log/work_estimate.h"

#include <algorithm>

#include "core/log/background_tasks.h"
#include "core/log/compression.h"
#include "core/log/entry_codec.h"
#include "core/state/vm_selection.h"

namespace qfence {
namespace {

constexpr std::size_t kCommandWorkBytes = 128;
// To copy a VM's typical definition without parsing it.
constexpr std::size_t kVmEditWorkBytes = 2 * kVmWorkBytes;
constexpr std::size_t kRuleWorkBytes = 512;
constexpr std::size_t kVmVisitWorkBytes = 128;

std::size_t estimate_command_work(const ClusterState& state, const cluster_pb::Command& command) {
  const std::size_t vm_count = state.get_vms().size();
  const cluster_pb::ApplyVms& inventory = command.apply_vms();
  std::size_t work_bytes = command.has_plan_action() ? kVmTransitionWorkBytes : kCommandWorkBytes;
  if (command.has_fenced()) {
    work_bytes += kVmTransitionWorkBytes * state.get_vm_ids(HostId(command.fenced().host())).size();
  }
  for (const cluster_pb::VmSpec& spec : inventory.vms()) {
    work_bytes += kVmWorkBytes + spec.libvirt_xml().size();
  }
  work_bytes +=
      kVmEditWorkBytes * (may_edit_every_vm(command) ? vm_count : command.change_vms().vms_size());
  // These resolve every rule again.
  const std::size_t rule_count = state.get_rule_set().rules.size() + inventory.rules_size();
  const bool resolves_rules =
      command.has_set_rule() ||
      (rule_count > 0 &&
       (command.has_apply_vms() || command.has_change_vms() || command.has_remove_vm() ||
        command.has_remove_rule() || command.has_set_host()));
  work_bytes += resolves_rules ? kRuleWorkBytes * rule_count : 0;
  if (resolves_rules || matches_every_disk(command) || command.has_drain_host() ||
      command.has_undrain_host() || command.has_start_roll() || command.has_change_roll()) {
    work_bytes += kVmVisitWorkBytes * vm_count;
  }
  return work_bytes;
}

}  // namespace

bool may_edit_every_vm(const cluster_pb::Command& command) {
  const auto& names = command.change_vms().vms();
  return command.apply_vms().prune() || command.has_start_vms() ||
         (command.has_change_vms() &&
          (names.empty() || std::ranges::any_of(names, is_name_pattern)));
}

bool matches_every_disk(const cluster_pb::Command& command) {
  return command.has_set_datastore() || command.has_remove_datastore() ||
         !command.apply_vms().datastores().empty();
}

std::size_t estimate_entry_work(const ClusterState& state, const cluster_pb::Entry& entry) {
  std::size_t work_bytes = entry.commands().empty() ? entry.state_delta_work_bytes() : 0;
  for (const cluster_pb::Command& command : entry.commands()) {
    work_bytes += estimate_command_work(state, command);
  }
  return work_bytes;
}

std::size_t estimate_entry_work(const ClusterState& state, const LogEntry& entry) {
  const std::size_t size = get_uncompressed_size(entry.payload);
  return size > kMaxStepWorkBytes ? size : estimate_entry_work(state, decode_entry(entry));
}

}  // namespace qfence

#include "core/leader/stall_notice.h"

#include <algorithm>
#include <utility>

#include "core/log/work_estimate.h"
#include "core/state/vm_selection.h"

namespace qfence {
namespace {

// The work for a VM, in bytes of domain XML that take as long to parse.
std::size_t estimate_work_bytes(const auto& spec) {
  return kVmWorkBytes + spec.libvirt_xml().size();
}

}  // namespace

bool is_bulk_change(const ClusterState& state, const cluster_pb::Command& command) {
  constexpr std::size_t kMinBulkBytes = std::size_t{1} << 20;
  // Selecting from this many VMs is itself too slow for a step.
  constexpr std::size_t kMinBulkSelectionVmCount = 4096;
  if (state.get_vms().size() >= kMinBulkSelectionVmCount &&
      (may_edit_every_vm(command) || matches_every_disk(command))) {
    return true;
  }
  std::size_t work_bytes = 0;
  for (const cluster_pb::VmSpec& spec : command.apply_vms().vms()) {
    work_bytes += estimate_work_bytes(spec);
    if (work_bytes >= kMinBulkBytes) {
      return true;
    }
  }
  const std::vector<VmId> ids =
      command.has_change_vms()
          ? select_vms(state, command.change_vms()).value_or(std::vector<VmId>())
          : list_pruned_vms(state, command.apply_vms());
  for (const VmId id : ids) {
    work_bytes += estimate_work_bytes(state.find_vm(id)->get_latest_spec());
  }
  if (matches_every_disk(command)) {
    for (const Vm& vm : state.get_vms()) {
      work_bytes += estimate_work_bytes(vm.get_latest_spec());
    }
  }
  return work_bytes >= kMinBulkBytes;
}

void StallNotice::cover_appended_entries(MonotonicTime now) {
  last_index_ = raft_.get_last_index();
  was_last_index_committed_ = false;
  end_time_.reset();
  if (!is_active()) {
    start_time_ = now;
    first_index_ = last_index_;
  }
}

bool StallNotice::announce_stall(LeaderLog& log, const LeaderTimes& times) {
  if (!is_active()) {
    log.append_empty_entry(times);
  }
  cover_appended_entries(times.now);
  return raft_.get_commit_index() >= first_index_;
}

void StallNotice::deactivate_if_due(MonotonicTime now) {
  if (!is_active() ||
      !std::exchange(was_last_index_committed_, raft_.get_commit_index() >= last_index_)) {
    return;
  }
  // The followers apply the entries after this host, and need no longer than it did.
  end_time_ = end_time_.value_or(now + std::min(now - *start_time_, kExpectedStall));
  if (now >= *end_time_) {
    start_time_.reset();
  }
}

}  // namespace qfence

#pragma once

#include "core/state/backup.h"
#include "core/state/guests/block_service_disks.h"
#include "core/state/restore.h"

namespace qfence {

// Restores a backup on the hosts that it lists.
inline Result<ClusterState> restore_on_same_hosts(const cluster_pb::Backup& backup) {
  cluster_pb::Founding founding;
  founding.set_cluster_id(backup.cluster_id() + "-restored");
  *founding.mutable_hosts() = backup.hosts();
  return make_restored_state(founding, backup, backup.wall_time_ms(), [](std::string_view) {});
}

inline Result<ClusterState> restore_on_same_hosts(std::string_view bytes) {
  return decode_backup(bytes).and_then(
      [](const cluster_pb::Backup& backup) { return restore_on_same_hosts(backup); });
}

inline std::vector<std::string> list_opened_exports(const ClusterState& state,
                                                    std::string_view vm_name) {
  return list_opened_exports(state, *state.find_vm(vm_name));
}

}  // namespace qfence

#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "core/state/cluster_state.h"

namespace qfence {

using WarningSink = std::function<void(std::string_view)>;

// Like make_founding_state, plus the backup's VMs, rules and settings (founding.settings overrides
// them). founding.cluster_id must be new. Every epoch exceeds both the backup's highest epoch and
// a bound derived from wall_time_ms, so it also exceeds those assigned after the backup was taken.
// No VM starts until the longest lease has passed. The caller must have the operator's
// confirmation that the old hosts are stopped. Whatever does not fit founding.hosts is dropped, and
// passed to report_warning.
Result<ClusterState> make_restored_state(const cluster_pb::Founding& founding,
                                         const cluster_pb::Backup& backup,
                                         std::int64_t wall_time_ms,
                                         const WarningSink& report_warning);

// The VMs that the old cluster could start again after a restore, because no claim of the restored
// cluster would prevent it.
std::vector<std::string> list_unclaimable_vms(const cluster_pb::Backup& backup);

}  // namespace qfence

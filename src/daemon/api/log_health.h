#pragma once

// What the status reports about the voters' versions and state disks.

#include <string>
#include <vector>

#include "daemon/api/cluster_view.h"
#include "daemon/api/json_values.h"

namespace qfence {

Json encode_feature_version(const ClusterView& view);
Json encode_state_disks(const ClusterView& view);
// `names` are those of RaftStatus::ignored_voters.
std::string describe_ignored_voters(const std::vector<std::string>& names);
std::vector<std::string> list_log_warnings(const ClusterView& view);

}  // namespace qfence

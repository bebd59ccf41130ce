#include "daemon/api/log_health.h"

#include "base/text.h"

namespace qfence {
namespace {

std::vector<std::string> list_voter_names(const ClusterView& view, const std::vector<HostId>& ids) {
  std::vector<std::string> names(ids.size());
  std::ranges::transform(ids, names.begin(), [&](HostId id) {
    return view.find_host_name(id).value_or(fmt::format("host id {}", id));
  });
  return names;
}

}  // namespace

Json encode_feature_version(const ClusterView& view) {
  return {{"current", view.get_state().get_data().metadata->feature_version},
          {"supported", kFeatureVersion},
          {"outdated_hosts", list_voter_names(view, view.get_local().node.raft.outdated_voters)}};
}

Json encode_state_disks(const ClusterView& view) {
  const NodeStatus& node = view.get_local().node;
  return {{"failing_count", node.raft.disk_faults.count},
          {"failing_hosts", list_voter_names(view, node.raft.disk_faults.first_voters)},
          {"local_error", node.state_disk_fault.empty() ? Json() : Json(node.state_disk_fault)}};
}

std::vector<std::string> list_log_warnings(const ClusterView& view) {
  const NodeStatus& node = view.get_local().node;
  const DiskFaults& faults = node.raft.disk_faults;
  std::vector<std::string> warnings;
  if (faults.count > 0) {
    warnings.push_back(
        fmt::format("full or failing state disks: {} ({}); a recovery needs {} that accept writes",
                    faults.count, format_names(list_voter_names(view, faults.first_voters)),
                    view.get_majority_size()));
  }
  if (!node.state_disk_fault.empty()) {
    warnings.push_back("this host's state disk: " + node.state_disk_fault);
  }
  if (!view.get_state().has_feature_version(kFeatureVersion)) {
    warnings.push_back(
        fmt::format("new features are off until every host runs qfence {}; upgrade or remove: {}",
                    QFENCE_VERSION,
                    node.raft.outdated_voters.empty()
                        ? "the leader"
                        : format_names(list_voter_names(view, node.raft.outdated_voters))));
  }
  return warnings;
}

}  // namespace qfence

#include "daemon/api/log_health.h"

#include "base/text.h"

namespace qfence {
namespace {

// A leader of the previous release names no voter, and is itself outdated.
std::vector<std::string> list_outdated_hosts(const ClusterView& view) {
  const RaftStatus& raft = view.get_local().node.raft;
  const bool is_leader_outdated = !view.get_state().has_feature_version(kFeatureVersion) &&
                                  raft.outdated_voters.empty() && raft.leader.is_set() &&
                                  raft.leader != view.get_local().self;
  return view.list_host_names(is_leader_outdated ? std::vector{raft.leader} : raft.outdated_voters);
}

// A voter that has crashed cannot prove that its disk is current, so it completes no bare majority.
void add_bare_majority_warning(const ClusterView& view, std::vector<std::string>& warnings) {
  std::vector<std::string> names;
  for (const Host& host : view.get_state().get_hosts()) {
    if (view.get_lease_report(host).is_unreachable) {
      names.push_back(host.get_name());
    }
  }
  const std::size_t voter_count = view.get_state().get_hosts().size();
  if (names.empty() || voter_count - names.size() != view.get_majority_size()) {
    return;
  }
  warnings.push_back(fmt::format(
      "the majority is bare: {} of {} voters are reachable, so one more failure stops every VM{}; "
      "start or `qfence host remove` the others: {}",
      view.get_majority_size(), voter_count,
      view.get_state().get_settings().trust_intact_disks()
          ? ""
          : ", and a crashed host then counts only after `qfence cluster accept-bare-majority`",
      format_names(names)));
}

}  // namespace

Json encode_feature_version(const ClusterView& view) {
  return {{"current", view.get_state().get_data().metadata->feature_version},
          {"supported", kFeatureVersion},
          {"outdated_hosts", list_outdated_hosts(view)}};
}

Json encode_state_disks(const ClusterView& view) {
  const NodeStatus& node = view.get_local().node;
  return {{"failing_count", node.raft.disk_faults.count},
          {"failing_hosts", view.list_host_names(node.raft.disk_faults.first_voters)},
          {"local_error", node.state_disk_fault.empty() ? Json() : Json(node.state_disk_fault)}};
}

std::string describe_ignored_voters(const std::vector<std::string>& names) {
  return fmt::format(
      "qfence {} forms no cluster with these hosts, which run a release before 0.6.0 or have not "
      "completed the upgrade to it: {}; shut down their VMs, and upgrade them cold",
      QFENCE_VERSION, format_names(names));
}

std::vector<std::string> list_log_warnings(const ClusterView& view) {
  const NodeStatus& node = view.get_local().node;
  const DiskFaults& faults = node.raft.disk_faults;
  std::vector<std::string> warnings;
  add_bare_majority_warning(view, warnings);
  if (faults.count > 0) {
    warnings.push_back(
        fmt::format("full or failing state disks: {} ({}); a recovery needs {} that accept writes",
                    faults.count, format_names(view.list_host_names(faults.first_voters)),
                    view.get_majority_size()));
  }
  if (!node.state_disk_fault.empty()) {
    warnings.push_back("this host's state disk: " + node.state_disk_fault);
  }
  if (!node.raft.ignored_voters.empty()) {
    warnings.push_back(describe_ignored_voters(view.list_host_names(node.raft.ignored_voters)));
  } else if (!view.get_state().has_feature_version(kFeatureVersion)) {
    const std::vector<std::string> names = list_outdated_hosts(view);
    warnings.push_back(
        fmt::format("new features are off until every host runs qfence {}; upgrade or remove: {}",
                    QFENCE_VERSION, names.empty() ? "the leader" : format_names(names)));
  }
  return warnings;
}

}  // namespace qfence

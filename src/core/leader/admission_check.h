#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "core/placement/admission.h"

namespace qfence {

// The check of consecutive requests against the state as of the leader's last appended entry. Each
// can take as long as a packing for each host and rack, so it runs off the node's thread.
struct AdmissionCheck {
  struct Item {
    std::shared_ptr<const cluster_pb::Command> command;
    // If the state refuses the command, the verdict says nothing about it.
    Status predicted_status;
    std::optional<Status> verdict;  // Empty if the check has ended before this item.
  };

  Term term;
  ClusterState state;
  HostHealth health;
  std::shared_ptr<VmConstraintCache> cache;  // The checks of a term run one at a time.
  std::vector<Item> items;
  // For the node's thread. It reads `items` only once is_complete is set.
  bool is_complete = false;
  bool is_outdated = false;  // The remaining verdicts assume a request that was not appended.

  // Each verdict accounts for the admitted items before it. It goes on to the next item only while
  // may_continue() holds, so that slow checks do not delay each other's verdicts.
  void compute_verdicts(const std::function<bool()>& may_continue = [] { return true; });
};

}  // namespace qfence

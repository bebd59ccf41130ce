#pragma once

#include <memory>

#include "core/placement/admission.h"

namespace qfence {

// The check of one request against the state as of the leader's last appended entry. It can take as
// long as a packing for each host and rack, so it runs off the node's thread.
struct AdmissionCheck {
  Term term;
  ClusterState state;
  HostHealth health;
  cluster_pb::Command command;
  std::shared_ptr<VmConstraintCache> cache;  // The checks of a term run one at a time.
  // Set by compute_verdict(). If `state` refuses the command, the verdict says nothing about it.
  mutable Status predicted_status;

  Status compute_verdict() const {
    predicted_status = predict_status(state, health, command);
    return predicted_status ? check_admission(state, health, command, *cache) : Status();
  }
};

}  // namespace qfence

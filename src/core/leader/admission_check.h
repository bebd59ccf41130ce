#pragma once

#include "core/placement/admission.h"

namespace qfence {

// The check of one request against the state as of the leader's last appended entry. It can take as
// long as a packing for each host and rack, so it runs off the node's thread.
struct AdmissionCheck {
  Term term;
  ClusterState state;
  HostHealth health;
  cluster_pb::Command command;

  Status compute_verdict() const { return check_admission(state, health, command); }
};

}  // namespace qfence

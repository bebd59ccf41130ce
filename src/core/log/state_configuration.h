#pragma once

#include "core/raft/raft_types.h"
#include "core/state/cluster_state.h"

namespace qfence {

// The Raft configuration that `state` calls for. Its application_value is lease_ms.
inline Configuration make_configuration(const ClusterState& state) {
  Configuration configuration{.application_value = state.get_settings().lease_ms(),
                              .feature_version = state.get_data().metadata->feature_version,
                              .trusts_intact_disks = state.get_settings().trust_intact_disks()};
  for (const Host& host : state.get_hosts()) {
    configuration.voters.push_back(host.id);
  }
  return configuration;
}

}  // namespace qfence

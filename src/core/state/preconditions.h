#pragma once

// What must hold at a request's position in the log. The leader checks it against the state as of
// its last appended entry, so the log does not store it.

#include <string>

#include "core/state/cluster_state.h"

namespace qfence {

struct Preconditions {
  std::string token_hash;  // If set, an API token with this hash exists.
  // If set, the value of an If-Match header. It contains the entity tag of each VM, of the settings
  // or of the rules that the command changes.
  std::string if_match;
};

// Each returns a quoted HTTP entity tag, which changes with the definition but not with placements.
std::string compute_vm_tag(const Vm& vm);
std::string compute_settings_tag(const ClusterState& state);
std::string compute_rules_tag(const ClusterState& state);
// Of the trusted CAs, and of the keys of host_name, or of every host if that is empty.
std::string compute_keys_tag(const ClusterState& state, std::string_view host_name = {});

Status check_preconditions(const ClusterState& state, const cluster_pb::Command& command,
                           const Preconditions& preconditions);

}  // namespace qfence

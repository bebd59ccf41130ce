#pragma once

// What an API token permits: its lifetime, and the VMs and commands of the operator role.

#include <cstdint>

#include "core/state/cluster_state.h"

namespace qfence {

// cluster_time_ms is the present, which may be later than the last entry of `state`.
bool has_expired(const cluster_pb::ApiToken& token, const ClusterState& state,
                 std::int64_t cluster_time_ms);

// Whether `vm` has one of scope_tags.
bool is_in_scope(const Vm& vm, const google::protobuf::RepeatedPtrField<std::string>& scope_tags);

// Fails with kPermissionDenied unless `command` only starts, stops or moves VMs in the scope of
// `token`. Precondition: its role is OPERATOR.
Status check_operator_command(const ClusterState& state, const cluster_pb::ApiToken& token,
                              const cluster_pb::Command& command);

}  // namespace qfence

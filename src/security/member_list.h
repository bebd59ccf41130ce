#pragma once

#include "core/state/cluster_state.h"
#include "security/security.pb.h"

namespace qfence {

// The cluster's credentials are the trusted CA certificates in PEM.
security_pb::MemberList make_member_list(const ClusterState& state);

security_pb::Member make_member(HostId host, const cluster_pb::HostSpec& spec);

}  // namespace qfence

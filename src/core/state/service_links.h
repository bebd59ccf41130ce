#pragma once

#include "base/result.h"
#include "core/state/cluster_state.h"

namespace qfence {

// The largest number of addresses that a host has.
std::size_t count_links(const ClusterState& state);
// Fails unless settings.service_links holds distinct indexes below link_count.
Status validate_service_links(const cluster_pb::Settings& settings, std::size_t link_count);

}  // namespace qfence

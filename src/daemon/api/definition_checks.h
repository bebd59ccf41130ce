#pragma once

#include <string>
#include <vector>

#include "core/state/cluster_state.h"
#include "daemon/api/responses.h"

namespace qfence {

struct DefinitionFindings {
  std::vector<ErrorDetail> errors;
  std::vector<std::string> corrections;
};

// Runs check_definition() on each new or changed libvirt_xml of `command`, and replaces it by the
// corrected one. Also compares it with the other VMs and with the definition that it replaces. The
// state itself accepts any text, because older logs and backups hold such definitions.
DefinitionFindings correct_definitions(const ClusterState& state, bool requires_libvirt_xml,
                                       cluster_pb::ApplyVms& command);

}  // namespace qfence

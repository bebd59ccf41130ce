#pragma once

#include <map>
#include <string>
#include <vector>

#include "cli/inventory/proxmox_section.h"
#include "core/state/records.pb.h"

namespace qfence::proxmox {

using NamesByVmId = std::map<std::string, std::string>;

// Both return the rules nearest in meaning to `section`, and report what those cannot express.
std::vector<cluster_pb::Rule> convert_group(Section& section,
                                            const std::vector<std::string>& vm_names);
std::vector<cluster_pb::Rule> convert_rule(Section& section, const NamesByVmId& names);

}  // namespace qfence::proxmox

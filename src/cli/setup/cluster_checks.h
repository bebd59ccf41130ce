#pragma once

#include <vector>

#include "daemon/host/host_checks.h"
#include "formats/json/json.h"
#include "security/security.pb.h"

namespace qfence {

// `status` is the response of GET /v1/status, and `hosts` is the list of GET /v1/hosts.
std::vector<HostCheck> check_cluster(const Json& status, const Json& hosts);

HostCheck check_key_rotation(const security_pb::KeyInventory& inventory);

}  // namespace qfence

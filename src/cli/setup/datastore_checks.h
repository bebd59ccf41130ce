#pragma once

#include <vector>

#include "daemon/host/host_checks.h"
#include "formats/json/json.h"

namespace qfence {

// The checks of `qfence doctor` on `response`, the document of GET /v1/datastores.
std::vector<HostCheck> check_datastores(const Json& response, Duration lease);
// Asks each Ceph datastore of `response` how long a dead OSD stalls its writes. Runs on a host, and
// blocks for some seconds.
std::vector<HostCheck> check_ceph_timeouts(const Json& response);

}  // namespace qfence

#pragma once

#include <string>
#include <vector>

#include "daemon/host/host_checks.h"
#include "formats/json/json.h"

namespace qfence {

// These take a LongLeaseCause of the API.
std::string describe_long_lease_cause(const Json& cause);
std::string format_resolution(const Json& cause);  // "; REMEDY", or empty.
std::string format_group_names(const Json& group);

// From GET /v1/status. Only a fault fails: the long lease is slower, and as safe.
std::vector<HostCheck> check_failover(const Json& status);

}  // namespace qfence

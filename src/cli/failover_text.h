#pragma once

// Renders the API's `failover` objects for a terminal.

#include <string>
#include <vector>

#include "formats/json/json.h"

namespace qfence::cli {

// Of a host: "12.0 s", "12.0 s, 3 VMs later" or "45.5 s (held)". Accepts null.
std::string format_host_failover(const Json& failover);
// The same in a sentence, with the cause and the resolution.
std::string describe_host_failover(const Json& failover);
// Of the cluster: the times, and then one line for each group of hosts or VMs on the long lease.
std::vector<std::string> describe_failover(const Json& failover, bool includes_resolutions);

}  // namespace qfence::cli

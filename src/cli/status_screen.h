#pragma once

#include <string>

#include "formats/json/json.h"

namespace qfence::cli {

// Renders GET /v1/status. Lists are summarized, so that the length does not grow with the cluster.
std::string format_status(const Json& status);

}  // namespace qfence::cli

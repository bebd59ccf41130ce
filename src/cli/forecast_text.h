#pragma once

#include <string>
#include <vector>

#include "formats/json/json.h"

namespace qfence::cli {

// The lines of `status` for its "forecast", which may be null.
std::vector<std::string> summarize_fleet_forecast(const Json& forecast);
// The cell of one placement of a plan.
std::string format_predicted_readiness(const Json& placement);
// The verdict and the critical path for a plan's "forecast", which may be null.
std::string format_plan_forecast(const Json& forecast);

}  // namespace qfence::cli

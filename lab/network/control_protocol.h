#pragma once

// The JSON formats of README.md.

#include <optional>
#include <string>
#include <string_view>

#include "base/result.h"
#include "network/conditions.h"
#include "network/statistics.h"

namespace qfence::labnet {

Result<Topology> parse_topology(std::string_view text);

// Returns the conditions after the command in `line`, or nullopt if it asks for the statistics.
Result<std::optional<Conditions>> apply_command(std::string_view line, const Topology& topology,
                                                Conditions conditions);

std::string format_reply(const Status& status);
std::string format_statistics(const Statistics& statistics);

}  // namespace qfence::labnet

#pragma once

#include <functional>
#include <string>

#include "ready/probe.h"

namespace qfence {

// Repeats `probe` until a stop is requested. Calls `report` with an empty text when it begins to
// pass, and with the latest reason while it has failed for long enough to count.
void repeat_probe(const Probe& probe, const std::function<void(const std::string&)>& report,
                  const std::stop_token& stop_token);

}  // namespace qfence

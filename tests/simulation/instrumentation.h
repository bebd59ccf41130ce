#pragma once

#include <set>
#include <string>
#include <string_view>

namespace qfence {

// Enables one deliberate bug for the calling thread; an empty name disables it.
void set_enabled_mutant(const std::string& name);

// The rare branches that the calling thread has reached since the previous call.
std::set<std::string_view> take_reached_probes();

}  // namespace qfence

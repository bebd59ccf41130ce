#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/time.h"

namespace qfence {

// Maps each path that has a symbolic link to its canonical form, if that is found within `timeout`.
// Each group has a thread, so a path that hangs hides only the later ones of its group.
std::map<std::string, std::string> resolve_links(std::vector<std::vector<std::string>> groups,
                                                 Duration timeout);

}  // namespace qfence

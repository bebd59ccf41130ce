#pragma once

#include <string>

#include "formats/json/json.h"

namespace qfence::cli {

inline constexpr const char* kReplaceDiskHelp =
    "Permit XML that replaces an image which the VM has written, or names a superseded one";

// `disks` is the array of that name in a response of the API.
std::string format_disk_table(const Json& disks);

}  // namespace qfence::cli

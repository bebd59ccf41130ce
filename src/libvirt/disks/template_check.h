#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"
#include "formats/domain_xml/active_disks.h"

namespace qfence {

// Fails if one of a domain's `images` is a written backing file of one of foreign_disks, which has
// no claim on it without <backingStore>. Reads their headers only for a file whose owner record
// shows an overlay, and then blocks for as long as their storage does. pid_directory locates
// volumes.
Status check_template_writes(const std::vector<WritableDisk>& images,
                             const std::vector<ActiveDisk>& foreign_disks,
                             const std::filesystem::path& pid_directory);

}  // namespace qfence

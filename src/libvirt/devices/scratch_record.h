#pragma once

// The scratch file of a pull-mode backup has the header of a snapshot's overlay, but holds old
// data. So a file beside the image names it for as long as the backup runs.

#include <memory>
#include <string>

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Returns an empty string unless a backup of `image` was interrupted. Blocks on hung storage.
std::string read_scratch_record(const std::string& image);

std::unique_ptr<SupervisorModule> make_scratch_recorder(SupervisedDomain& domain);

}  // namespace qfence

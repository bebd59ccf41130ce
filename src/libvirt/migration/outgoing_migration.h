#pragma once

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// The hold that is set from the line `send` until `resume` has ended the migration.
constexpr const char* kMigrationHold = "migration";

// Serves the lines `send` and `resume`: migrates the domain live, reports the progress, and gives
// up a transfer that stalls. Aborts every migration that it did not begin.
std::unique_ptr<SupervisorModule> make_migration_sender(SupervisedDomain& domain);

}  // namespace qfence

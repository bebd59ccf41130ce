#pragma once

// What the events since a change show beyond the VMs' final states. Each function returns `probe`,
// extended by one read of the events once it is complete. `response` is that of the change.

#include <functional>
#include <string>

#include "cli/requests.h"

namespace qfence::cli {

using NamePredicate = std::function<bool(const std::string& vm_name)>;

// Fails if a live migration has ended in a restart of a VM for which is_subject holds.
ProgressProbe add_live_migration_check(ProgressProbe probe, const Json& response,
                                       NamePredicate is_subject);

// Prints a warning that names the VMs that have made room for others.
ProgressProbe add_displacement_warning(ProgressProbe probe, const Json& response);

}  // namespace qfence::cli

#pragma once

#include <functional>
#include <string>

#include "libvirt/supervisor/supervisor_module.h"

namespace qfence {

// Answers the watchdog's `freeze` and `thaw`. It drains the guest, gives way to a successor that
// needs the frozen guest's image locks, and afterwards resumes the guest and sets its clock.
std::unique_ptr<SupervisorModule> make_guest_freezer(SupervisedDomain& domain);

// Why each freeze of a guest with this XML kills it, or an empty string. has_shared_locks tells
// whether it locks a file on a file server, and is called only if that matters.
std::string find_definition_freeze_hazard(const std::string& xml,
                                          const std::function<bool()>& has_shared_locks);

}  // namespace qfence

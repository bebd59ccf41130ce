#pragma once

#include "libvirt/supervisor_module.h"

namespace qfence {

// Answers the watchdog's `freeze` and `thaw`. It drains the guest, gives way to a successor that
// needs the frozen guest's image locks, and afterwards resumes the guest and sets its clock.
std::unique_ptr<SupervisorModule> make_guest_freezer(SupervisedDomain& domain);

}  // namespace qfence

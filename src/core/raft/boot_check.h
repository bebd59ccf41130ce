#pragma once

#include "core/raft/stored_state.h"

namespace qfence {

// How far a starting daemon may trust `stored`. Only the running watchdog's `mark` can prove that
// the disk holds everything that the previous daemon acknowledged.
DiskTrust assess_disk(const HardState& stored, const std::optional<DurableMark>& mark);

}  // namespace qfence

#pragma once

namespace qfence::simvm {

// Spends the host's time for one launch, without using a processor. The file that the environment
// variable QFENCE_LAUNCH_COST_FILE names holds that time in ms. Without it, a launch is free.
void spend_launch_time();

}  // namespace qfence::simvm

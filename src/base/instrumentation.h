#pragma once

// Hooks for the simulator, which compiles the core a second time with QFENCE_SIMULATION.
// In every other build they are constants, so no deliberate bug exists in an installed program.
//
// QFENCE_MUTANT("name") is true while the simulator runs with that deliberate safety bug.
// QFENCE_PROBE("name") counts the executions of a rare branch.

#ifdef QFENCE_SIMULATION

#include <string_view>

namespace qfence {

bool is_mutant_enabled(std::string_view name);
void record_probe(std::string_view name);

}  // namespace qfence

#define QFENCE_MUTANT(name) ::qfence::is_mutant_enabled(name)
#define QFENCE_PROBE(name) ::qfence::record_probe(name)

#else

#define QFENCE_MUTANT(name) false
#define QFENCE_PROBE(name) static_cast<void>(0)

#endif

#pragma once

#include "core/placement/problem.h"

namespace qfence {

// Whether a local search finds a permitted host for every group of `problem`, such that all of its
// separations hold. It ignores capacity. The result is deterministic, and false proves nothing.
bool has_separated_placement(const Problem& problem);

}  // namespace qfence

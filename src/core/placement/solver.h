#pragma once

#include "core/placement/problem.h"

namespace qfence {

// Places the demands in service order: one stays unplaced only if a bounded search finds no way to
// hold it beside the earlier ones. Deterministic. `hint` is empty, or has a host or kNoHost for
// each demand; the result is no worse than the part of it that is still feasible. Without
// may_search, only a result that places every demand is valid.
Solution solve_problem(const Problem& problem, const Solution& hint = {}, bool may_search = true);
// Admits the demands in service order, each on its host of `previous` if that is still possible.
// `previous` is as the hint above.
Solution repair_solution(const Problem& problem, Solution previous);

}  // namespace qfence

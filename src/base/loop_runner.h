#pragma once

#include <cstddef>
#include <functional>

namespace qfence {

using LoopBody = std::function<void(std::size_t index)>;
// Calls `body` once for each index below `count`, possibly on several threads, and waits for all.
using LoopRunner = std::function<void(std::size_t count, const LoopBody& body)>;

inline void run_loop_serially(std::size_t count, const LoopBody& body) {
  for (std::size_t index = 0; index < count; ++index) {
    body(index);
  }
}

}  // namespace qfence

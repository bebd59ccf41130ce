#include "base/check.h"

#include <cstdlib>
#include <stdexcept>

namespace qfence {

void abort_on_failed_check(const char* file, int line, const char* condition,
                           std::string_view message) {
  const std::string text =
      fmt::format("{}:{}: check {} failed: {}", file, line, condition, message);
#ifdef QFENCE_SIMULATION
  // The simulator reports the failure with its seed and continues with the next seed.
  throw std::logic_error(text);
#else
  fmt::print(stderr, "{}\n", text);
  std::abort();
#endif
}

}  // namespace qfence

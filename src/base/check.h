#pragma once

#include <fmt/format.h>

#include <string_view>

namespace qfence {

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        std::string_view message);

}  // namespace qfence

// Aborts the process if an invariant is violated, in release builds too.
// Invalid input must return an Error instead.
#define QFENCE_CHECK(condition, ...)                                             \
  ((condition) ? static_cast<void>(0)                                            \
               : ::qfence::abort_on_failed_check(__FILE__, __LINE__, #condition, \
                                                 ::fmt::format(__VA_ARGS__)))

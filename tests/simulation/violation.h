#pragma once

#include <fmt/format.h>

#include <stdexcept>

// Ends the run of one seed if `condition` is false. The message starts with the promise's name.
#define QFENCE_REQUIRE(condition, ...) \
  ((condition) ? static_cast<void>(0) : throw ::std::runtime_error(::fmt::format(__VA_ARGS__)))

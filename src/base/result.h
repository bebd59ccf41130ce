#pragma once

#include <fmt/format.h>

#include <string>
#include <tl/expected.hpp>
#include <utility>

namespace qfence {

// The numeric values are stored in snapshots; do not renumber them.
enum class ErrorCode {
  kInvalidArgument = 1,
  kNotFound = 2,
  kConflict = 3,  // The request is well-formed, but the current state forbids it.
  kNoCapacity = 4,
  kNoQuorum = 5,
  kOverloaded = 6,
  kTooLarge = 7,
  kUnauthenticated = 8,
  kPermissionDenied = 9,
  kUnknownOutcome = 10,  // The only code after which a change may still take effect.
  kCorruptData = 11,
  kSystem = 12,
  kPreconditionFailed = 13,  // Never stored: the leader refuses such a request.
};

struct Error {
  ErrorCode code;
  std::string message;  // Names the operation, the values and the remedy.
};

template <typename Value>
using Result = tl::expected<Value, Error>;
using Status = Result<void>;

template <typename... Arguments>
tl::unexpected<Error> make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                                 Arguments&&... arguments) {
  return tl::unexpected<Error>(
      Error{code, fmt::format(format, std::forward<Arguments>(arguments)...)});
}

}  // namespace qfence

// Returns the error of a failed Status or Result from the enclosing function.
#define QFENCE_RETURN_IF_ERROR(expression)                              \
  do {                                                                  \
    if (const auto& checked_result = (expression); !checked_result) {   \
      return ::tl::unexpected<::qfence::Error>(checked_result.error()); \
    }                                                                   \
  } while (false)

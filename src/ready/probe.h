#pragma once

#include <functional>
#include <stop_token>

#include "base/result.h"

namespace qfence {

// One attempt of a ready check. It may block, and its successive calls come from one thread. The
// error kUnknownOutcome says nothing about the guest.
using Probe = std::function<Status(const std::stop_token&)>;

}  // namespace qfence

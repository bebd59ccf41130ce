#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "watchdog/watchdog.h"

namespace qfence {

// Adds the common options to those that define_options adds, parses the arguments into `options`,
// and runs the watchdog. Returns the exit status.
int run_watchdog_program(int argument_count, char** arguments, WatchdogOptions& options,
                         WatchdogPlatform& platform,
                         const std::function<void(CLI::App&)>& define_options) noexcept;

}  // namespace qfence

#pragma once

#include <filesystem>
#include <string>

namespace qfence {

// The command line of qfence-watchdog; see docs/watchdog.md.
struct WatchdogOptions {
  std::string host;
  std::filesystem::path runtime_directory = "/run/qfence-watchdog";
  std::filesystem::path state_directory = "/var/lib/qfence-watchdog";
  std::filesystem::path lease_log;
  std::filesystem::path event_log;
};

}  // namespace qfence

#pragma once

#include <filesystem>
#include <string>

namespace qfence {

// The command line of qfence-watchdog; see docs/watchdog.md.
struct WatchdogOptions {
  std::string host;
  std::filesystem::path device;  // Empty selects the stand-in timer.
  int device_timeout_s = 3;
  std::filesystem::path runtime_directory = "/run/qfence-watchdog";
  std::filesystem::path state_directory = "/var/lib/qfence-watchdog";
  std::filesystem::path lease_log;
  std::filesystem::path pending_lease_log;
  std::filesystem::path event_log;
  bool allows_lab_guests = false;
  int vm_nice_increment = 0;
};

}  // namespace qfence

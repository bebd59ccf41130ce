#include "base/os/file_request.h"

#include <fmt/format.h>
#include <unistd.h>

#include <fstream>
#include <thread>

#include "base/os/clock.h"

namespace qfence {

bool submit_file_request(const std::filesystem::path& directory, Duration timeout) {
  constexpr Duration kRequestPollInterval = 20ms;
  // Unique, so that the late acknowledgement of an earlier request does not count for this one.
  const std::filesystem::path path =
      directory / fmt::format("{}-{}", ::getpid(), read_clock(CLOCK_MONOTONIC).count());
  const MonotonicTime deadline = read_monotonic_time() + timeout;
  std::error_code error;
  for (bool is_requested = false; read_monotonic_time() < deadline;
       std::this_thread::sleep_for(kRequestPollInterval)) {
    if (!is_requested) {
      is_requested = std::ofstream(path).is_open();
    } else if (!std::filesystem::exists(path, error) && std::filesystem::exists(directory, error)) {
      return true;
    }
  }
  std::filesystem::remove(path, error);
  return false;
}

}  // namespace qfence

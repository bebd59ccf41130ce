#include "daemon/witness.h"

#include <algorithm>

#include "base/os/files.h"

namespace qfence {

WatchdogStatus derive_witness_status(const ClusterState& state, const Host& witness) {
  if (witness.state != HostState::kOnline) {
    return {.phase = WatchdogPhase::kUnbound,
            .join_token = std::max<std::uint64_t>(witness.join_token + 1, 1)};
  }
  return {.phase = WatchdogPhase::kLeased,
          .join_token = witness.join_token,
          .incarnation = witness.incarnation,
          .arm_generation = state.get_arm_generation(),
          .is_disarmed = state.is_disarmed()};
}

MarkFile open_boot_mark_file(const std::filesystem::path& runtime_directory) {
  const std::string line = read_file("/proc/sys/kernel/random/boot_id", 64).value_or("");
  const std::filesystem::path directory =
      runtime_directory / ("boot-" + line.substr(0, line.find('\n')));
  if (std::error_code error; !line.empty()) {
    std::filesystem::create_directories(directory, error);
  }
  return MarkFile(directory);
}

}  // namespace qfence

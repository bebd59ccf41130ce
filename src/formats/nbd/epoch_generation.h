#pragma once

// An epoch also tells which restore of a cluster assigned it. A block service that has seen one
// generation refuses the earlier ones on all of its disks, also in audit mode: that is the restored
// cluster's claim. It needs nothing from the replaced cluster, which may run any release.

#include <algorithm>
#include <cstdint>

namespace qfence::nbd {

// The epochs of restored clusters lie between this value and 2^53, JSON's largest exact integer.
inline constexpr std::uint64_t kFirstRestoredEpoch = std::uint64_t{1} << 52U;
inline constexpr std::uint64_t kGenerationMs = 1U << 16U;
inline constexpr std::uint64_t kEpochsPerGeneration = 1U << 26U;
// The file beside a backup that holds the epoch floor of the latest restore.
inline constexpr const char* kEpochFloorFileName = ".qfence-epoch-floor";

// Returns 0 for a cluster that was never restored.
constexpr std::uint64_t get_generation(std::uint64_t epoch) {
  return epoch / kFirstRestoredEpoch == 1 ? epoch / kEpochsPerGeneration : 0;
}

// The epoch above which a restored cluster starts. It grows by 512 each millisecond, faster than an
// earlier cluster can commit epochs of one VM, and leaves 2^25 epochs in its generation.
constexpr std::uint64_t get_restored_epoch_floor(std::uint64_t wall_time_ms,
                                                 std::uint64_t highest_known_epoch) {
  constexpr std::uint64_t kSlowdownFactor = 1024;
  constexpr std::uint64_t kMaxLeadMs = 256 * kGenerationMs;
  std::uint64_t time_ms = wall_time_ms;
  if (const std::uint64_t generation = get_generation(highest_known_epoch); generation != 0) {
    const std::uint64_t begin_ms =
        (generation - get_generation(kFirstRestoredEpoch)) * kGenerationMs;
    // Until the clock reaches the next generation, two restores of one backup must still differ.
    // A series of quick restores runs ahead of a correct clock, by a generation each.
    const std::uint64_t earliest_ms = begin_ms - std::min(begin_ms, kMaxLeadMs);
    const std::uint64_t offset_ms =
        (wall_time_ms - (wall_time_ms < earliest_ms ? 0 : earliest_ms)) / kSlowdownFactor;
    time_ms = std::max(wall_time_ms, begin_ms + kGenerationMs + offset_ms);
  }
  return std::max(highest_known_epoch,
                  kFirstRestoredEpoch + time_ms / kGenerationMs * kEpochsPerGeneration +
                      time_ms % kGenerationMs * (kEpochsPerGeneration / kGenerationMs / 2));
}

}  // namespace qfence::nbd

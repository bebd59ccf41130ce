#pragma once

// The stand-in VM's disk content: record number N, counted from 1, is in sector N mod
// kRingSlotCount.

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace qfence::simvm {

constexpr std::size_t kRecordBytes = 512;
constexpr std::size_t kRingSlotCount = 8;
constexpr std::size_t kRingBytes = kRingSlotCount * kRecordBytes;

constexpr std::uint64_t get_record_offset(std::uint64_t sequence) {
  return sequence % kRingSlotCount * kRecordBytes;
}

// Returns `sequence`, `epoch` and check words derived from both, all as big-endian 64-bit integers.
std::string encode_record(std::uint64_t sequence, std::uint64_t epoch);

// Returns the highest sequence number, or 0 for a blank ring. Returns nullopt if a record is
// corrupt or one of the newest record's predecessors is missing. Precondition: ring.size() ==
// kRingBytes.
std::optional<std::uint64_t> find_last_sequence(std::string_view ring);

}  // namespace qfence::simvm

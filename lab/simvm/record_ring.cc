#include "simvm/record_ring.h"

#include <algorithm>

#include "formats/nbd/protocol.h"

namespace qfence::simvm {

std::string encode_record(std::uint64_t sequence, std::uint64_t epoch) {
  constexpr std::uint64_t kOddMultiplier = 0x9e3779b97f4a7c15;
  std::string record;
  record.reserve(kRecordBytes);
  nbd::append_integers(record, sequence, epoch);
  for (std::uint64_t check_word = sequence; record.size() < kRecordBytes;) {
    check_word = check_word * kOddMultiplier + epoch;
    nbd::append_integers(record, check_word);
  }
  return record;
}

std::optional<std::uint64_t> find_last_sequence(std::string_view ring) {
  std::uint64_t last_sequence = 0;
  for (std::size_t offset = 0; offset < kRingBytes; offset += kRecordBytes) {
    std::string_view fields = ring.substr(offset);
    last_sequence = std::max(last_sequence, nbd::take_integer<std::uint64_t>(fields));
  }
  std::string expected_ring(kRingBytes, '\0');
  for (std::uint64_t age = 0; age < std::min(last_sequence, kRingSlotCount); ++age) {
    const std::uint64_t sequence = last_sequence - age;
    const std::uint64_t offset = get_record_offset(sequence);
    std::string_view fields = ring.substr(offset + sizeof(sequence));
    const auto epoch = nbd::take_integer<std::uint64_t>(fields);
    expected_ring.replace(offset, kRecordBytes, encode_record(sequence, epoch));
  }
  return ring == expected_ring ? std::optional(last_sequence) : std::nullopt;
}

}  // namespace qfence::simvm

#include "simvm/record_ring.h"

#include <gtest/gtest.h>

namespace qfence::simvm {
namespace {

std::string make_ring(std::uint64_t last_sequence, std::uint64_t lost_sequence = 0) {
  std::string ring(kRingBytes, '\0');
  for (std::uint64_t sequence = 1; sequence <= last_sequence; ++sequence) {
    if (sequence != lost_sequence) {
      ring.replace(get_record_offset(sequence), kRecordBytes,
                   encode_record(sequence, 1 + sequence / 3));
    }
  }
  return ring;
}

TEST(RecordRingTest, FindsLastSequenceBeforeAndAfterWrapping) {
  for (std::uint64_t sequence = 0; sequence < 3 * kRingSlotCount; ++sequence) {
    EXPECT_EQ(find_last_sequence(make_ring(sequence)), sequence);
  }
}

TEST(RecordRingTest, DetectsLostRecord) {
  EXPECT_FALSE(find_last_sequence(make_ring(5, 1)));
  EXPECT_FALSE(find_last_sequence(make_ring(20, 17)));
}

TEST(RecordRingTest, DetectsDamageToAnyByte) {
  for (std::size_t index = 0; index < kRingBytes; ++index) {
    std::string ring = make_ring(6);
    ring[index] ^= 1;
    EXPECT_FALSE(find_last_sequence(ring)) << "index=" << index;
  }
}

}  // namespace
}  // namespace qfence::simvm

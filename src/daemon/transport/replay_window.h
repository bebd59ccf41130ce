#pragma once

#include <bitset>
#include <cstdint>

namespace qfence {

// Remembers which of the latest kSize sequence numbers were received.
class ReplayWindow {
 public:
  static constexpr std::size_t kSize = 512;
  enum class Verdict { kNewest, kReordered, kDuplicate, kTooOld };

  // Every number up to and including `highest` counts as received.
  explicit ReplayWindow(std::uint64_t highest = 0) : highest_(highest) { received_.set(); }

  Verdict record_number(std::uint64_t number) {
    if (number > highest_) {
      received_ <<= number - highest_;
      received_.set(0);
      highest_ = number;
      return Verdict::kNewest;
    }
    const std::uint64_t age = highest_ - number;
    if (age >= kSize) {
      return Verdict::kTooOld;
    }
    if (received_.test(age)) {
      return Verdict::kDuplicate;
    }
    received_.set(age);
    return Verdict::kReordered;
  }

 private:
  std::uint64_t highest_;
  std::bitset<kSize> received_;  // Bit i stands for highest_ - i.
};

}  // namespace qfence

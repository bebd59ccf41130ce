#pragma once

// A slot: the record on shared storage that decides whether a silent host keeps the long lease.
// docs/internals/short-lease.md has the rules.

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

namespace qfence {

enum class SlotWinner : std::uint8_t { kNone, kAlive, kMarked };

struct SlotValue {
  std::uint64_t generation = 0;
  SlotWinner winner = SlotWinner::kNone;

  auto operator<=>(const SlotValue&) const = default;
};

// On a SCSI slot volume, one extent serves a range of this many generations.
inline constexpr std::uint64_t kSlotRangeSize = 15;
constexpr std::uint64_t get_slot_range(std::uint64_t generation) {
  return (generation - 1) / kSlotRangeSize;
}
using SlotExtentIndexes = std::map<std::uint64_t, std::uint64_t>;  // By range.

// A store keeps one slot for each host of a cluster: that of the highest incarnation that created
// one. So old slots do not accumulate, and a delayed kCreate cannot reopen one.
struct SlotOperation {
  enum class Kind : std::uint8_t {
    kCreate,  // Leaves an existing slot of this incarnation unchanged.
    kProbe,   // A durable write that changes neither the generation nor the winner.
    kWin,     // Stores (generation, kAlive) over a lower generation.
    kMark,    // Stores (generation, kMarked) over a lower generation.
  };

  Kind kind = Kind::kProbe;
  std::uint64_t host = 0;
  std::uint64_t incarnation = 0;
  std::uint64_t generation = 0;
  SlotExtentIndexes extents{};  // SCSI.

  // The value that a compare-and-write stores. Empty for the other kinds.
  std::optional<SlotValue> get_new_value() const {
    if (kind != Kind::kWin && kind != Kind::kMark) {
      return std::nullopt;
    }
    return SlotValue{generation, kind == Kind::kWin ? SlotWinner::kAlive : SlotWinner::kMarked};
  }
};

// The durable value of each operation's slot afterwards. An empty element is a missing slot.
using SlotValues = std::vector<std::optional<SlotValue>>;
inline constexpr std::string_view kMissingSlotMessage = "the slot is missing";

}  // namespace qfence

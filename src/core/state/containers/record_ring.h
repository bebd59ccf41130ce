#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <ranges>
#include <string>
#include <tuple>

#include "core/state/containers/chunked_table.h"
#include "core/state/containers/packed_fields.h"

namespace qfence {

// The latest kCapacity records, packed into blocks, so that an append rarely allocates. A copy
// costs O(1). Record::tie_fields() lists the fields. The string views of a returned record are
// valid until the next append.
template <typename Record, std::size_t kCapacity>
class RecordRing {
 public:
  std::size_t size() const { return std::min<std::uint64_t>(appended_count_, kCapacity); }
  // A slot identifies a record for as long as it is retained. The newest record has age 0.
  std::size_t get_slot(std::size_t age) const { return (appended_count_ - 1 - age) % kSlotCount; }

  Record read_record(std::size_t slot) const {
    const Block& block = *blocks_.find(slot / kBlockSize);
    std::string_view bytes = std::string_view(block.bytes).substr(block.offsets[slot % kBlockSize]);
    Record record;
    std::apply([&](auto&... fields) { unpack_fields(bytes, fields...); }, record.tie_fields());
    return record;
  }

  // Oldest first.
  auto view_records() const {
    return std::views::iota(std::size_t{0}, size()) | std::views::reverse |
           std::views::transform([this](std::size_t age) { return read_record(get_slot(age)); });
  }

  // Evicts the oldest record at capacity.
  void append_record(Record record) {
    const std::size_t slot = appended_count_++ % kSlotCount;
    Block& block = blocks_.get_mutable(slot / kBlockSize);
    if (slot % kBlockSize == 0) {
      block.bytes.clear();
    }
    block.offsets[slot % kBlockSize] = block.bytes.size();
    std::apply([&](auto&... fields) { pack_fields(block.bytes, fields...); }, record.tie_fields());
    if (slot % kBlockSize == kBlockSize - 1) {
      block.bytes.shrink_to_fit();
    }
  }

 private:
  // Blocks of less than a page would be interleaved with log entries, and keep their pages
  // resident.
  static constexpr std::size_t kBlockSize = std::min<std::size_t>(512, kCapacity / 16);
  // With one further block, the block that is overwritten holds only evicted records.
  static constexpr std::size_t kSlotCount = kCapacity + kBlockSize;
  static_assert(kCapacity % kBlockSize == 0);

  struct Block {
    std::string bytes;
    std::array<std::uint32_t, kBlockSize> offsets{};
  };

  ChunkedTable<Block> blocks_;
  std::uint64_t appended_count_ = 0;
};

}  // namespace qfence

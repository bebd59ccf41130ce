#pragma once

#include <cstdint>
#include <optional>
#include <ranges>
#include <utility>

#include "core/state/containers/chunked_table.h"

namespace qfence {

// A ring buffer of the latest kCapacity records, with the copy costs of ChunkedTable.
template <typename Record, std::size_t kCapacity>
class RecordRing {
 public:
  std::size_t size() const { return records_.size(); }
  // A slot identifies a record for as long as it is retained. The newest record has age 0.
  std::size_t get_slot(std::size_t age) const { return (appended_count_ - 1 - age) % kCapacity; }
  const Record& read_record(std::size_t slot) const { return *records_.find(slot); }

  // The latest `count` records, oldest first.
  auto view_records(std::size_t count = kCapacity) const {
    return std::views::iota(std::size_t{0}, std::min(count, size())) | std::views::reverse |
           std::views::transform(
               [this](std::size_t age) -> const Record& { return read_record(get_slot(age)); });
  }

  // How many records were appended since this ring was a copy of `earlier`. Empty if it has been
  // changed in another way.
  std::optional<std::size_t> count_appended_since(const RecordRing& earlier) const {
    std::size_t change_count = 0;
    records_.for_each_change(earlier.records_, [&](auto...) { ++change_count; });
    return earlier.size() == 0 || earlier.appended_count_ + change_count == appended_count_
               ? std::optional(change_count)
               : std::nullopt;
  }

  // Evicts the oldest record at capacity.
  void append_record(Record record) {
    records_.get_mutable(appended_count_++ % kCapacity) = std::move(record);
  }

 private:
  ChunkedTable<Record> records_;
  std::uint64_t appended_count_ = 0;
};

}  // namespace qfence

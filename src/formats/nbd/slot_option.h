#pragma once

// The data of kOptionSlots and of its reply. docs/internals/block-protocol.md has the layout.

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/slot.h"
#include "formats/nbd/export_name.h"
#include "formats/nbd/protocol.h"

namespace qfence::nbd {

constexpr std::size_t kSlotOperationBytes = 25;
constexpr std::size_t kSlotValueBytes = 9;
constexpr std::uint8_t kMissingSlot = 0xff;

struct SlotRequest {
  std::string cluster_id;
  // Part of each slot's name, so that hosts with different lists of shards find a slot missing
  // instead of taking one shard's slot for that of another.
  std::uint32_t shard_index = 0;
  std::vector<SlotOperation> operations;
};

inline std::string encode_slot_request(const SlotRequest& request) {
  std::string bytes;
  append_integers(bytes, request.shard_index,
                  static_cast<std::uint32_t>(request.cluster_id.size()));
  bytes += request.cluster_id;
  for (const SlotOperation& operation : request.operations) {
    append_integers(bytes, static_cast<std::uint8_t>(operation.kind), operation.host,
                    operation.incarnation, operation.generation);
  }
  return bytes;
}

inline std::optional<SlotRequest> decode_slot_request(std::string_view bytes) {
  if (bytes.size() < 2 * sizeof(std::uint32_t)) {
    return std::nullopt;
  }
  SlotRequest request{.shard_index = take_integer<std::uint32_t>(bytes)};
  const auto id_length = take_integer<std::uint32_t>(bytes);
  if (id_length > bytes.size() || (bytes.size() - id_length) % kSlotOperationBytes != 0 ||
      !is_valid_identifier(bytes.substr(0, id_length))) {
    return std::nullopt;
  }
  request.cluster_id = bytes.substr(0, id_length);
  for (bytes.remove_prefix(id_length); !bytes.empty();) {
    const SlotOperation operation{.kind = SlotOperation::Kind{take_integer<std::uint8_t>(bytes)},
                                  .host = take_integer<std::uint64_t>(bytes),
                                  .incarnation = take_integer<std::uint64_t>(bytes),
                                  .generation = take_integer<std::uint64_t>(bytes)};
    if (operation.kind > SlotOperation::Kind::kMark) {
      return std::nullopt;
    }
    request.operations.push_back(operation);
  }
  return request;
}

inline std::string encode_slot_values(const SlotValues& values) {
  std::string bytes;
  for (const std::optional<SlotValue>& value : values) {
    append_integers(bytes, value ? static_cast<std::uint8_t>(value->winner) : kMissingSlot,
                    value.value_or(SlotValue()).generation);
  }
  return bytes;
}

inline std::optional<SlotValues> decode_slot_values(std::string_view bytes) {
  if (bytes.size() % kSlotValueBytes != 0) {
    return std::nullopt;
  }
  SlotValues values;
  while (!bytes.empty()) {
    const auto winner = take_integer<std::uint8_t>(bytes);
    const SlotValue value{take_integer<std::uint64_t>(bytes), SlotWinner{winner}};
    if (winner != kMissingSlot && value.winner > SlotWinner::kMarked) {
      return std::nullopt;
    }
    values.push_back(winner == kMissingSlot ? std::nullopt : std::optional(value));
  }
  return values;
}

}  // namespace qfence::nbd

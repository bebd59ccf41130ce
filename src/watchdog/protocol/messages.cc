// Encoded without protobuf, which would be most of the code in the watchdog's locked memory.

#include "watchdog/protocol/messages.h"

#include <algorithm>
#include <tuple>
#include <type_traits>

namespace qfence {
namespace {

template <typename Value, typename Type>
concept Is = std::same_as<std::remove_const_t<Value>, Type>;

// Occupies the byte of a field that only 0.6.0 reads, and must read as true.
struct RetiredFlag {};
constexpr RetiredFlag kRetiredFlag;

auto tie_fields(Is<SlotStoreId> auto& value) {
  return std::tie(value.datastore, value.shard_index);
}
auto tie_fields(Is<SlotWriterSpec> auto& value) { return std::tie(value.store, value.command); }
auto tie_fields(Is<ShortLeasePolicy> auto& value) {
  return std::tie(value.failover_delay, value.slots, value.disabled_through,
                  value.has_multi_step_slot);
}
auto tie_fields(Is<ShortLeaseStatus> auto& value) {
  return std::tie(value.generation, value.is_in_force, value.length, value.stores, value.blocker,
                  value.blocker_detail);
}
auto tie_fields(Is<Subscription> auto& value) { return std::tie(value.member_identity); }
auto tie_fields(Is<Ping> auto& /*value*/) { return std::tie(); }
auto tie_fields(Is<WatchdogPolicy> auto& value) {
  return std::tie(value.join_token, value.incarnation, value.is_revoked, value.revocation_reason,
                  value.arm_generation, value.is_disarmed, value.pauses_on_lease_loss,
                  value.short_lease);
}
auto tie_fields(Is<LeaseExtension> auto& value) {
  return std::tie(value.incarnation, value.deadline, value.stop_budget, value.send_time);
}
auto tie_fields(Is<InstanceRequest> auto& value) {
  return std::tie(value.incarnation, value.vm, value.epoch, value.goal, value.launch.arguments,
                  value.launch.is_guest, kRetiredFlag, value.launch.input, value.target_epoch,
                  value.send_arguments, value.is_forced, value.attributes, value.has_lost_storage,
                  value.is_withdrawal);
}
auto tie_fields(Is<WatchdogInfo> auto& value) {
  return std::tie(value.accepts_guests, value.device, value.extra_stop_budget,
                  value.storage_filter_error, value.min_stop_budget, value.reset_latency);
}
auto tie_fields(Is<AbandonedLease> auto& value) {
  return std::tie(value.incarnation, value.final_deadline);
}
auto tie_fields(Is<WatchdogStatus> auto& value) {
  return std::tie(value.phase, value.join_token, value.incarnation, value.abandoned_lease,
                  value.arm_generation, value.is_disarmed, value.stop_budget,
                  value.last_fence_reason, kRetiredFlag, value.device_error, value.short_lease,
                  value.version);
}
auto tie_fields(Is<InstanceReport> auto& value) {
  return std::tie(value.vm, value.epoch, value.phase, value.stop_cause, value.detail,
                  value.attributes);
}
auto tie_fields(Is<LastPersistedRaftState> auto& value) {
  return std::tie(value.boot_id, value.term, value.vote, value.last_log_term, value.last_log_index,
                  value.write_sequence);
}

template <typename Key>
auto tie_fields(const std::pair<Key, std::string>& value) {
  return std::tie(value.first, value.second);
}
auto tie_fields(std::pair<std::string, std::string>& value) {
  return std::tie(value.first, value.second);
}

// The highest value of each type that is encoded as one byte. An older peer skips a message with a
// higher value, so add a field instead of an enumerator.
constexpr std::tuple kMaxValues(true, WatchdogPhase::kFrozen, InstanceGoal::kSend,
                                InstancePhase::kStopped, StopCause::kWithdrawn,
                                WatchdogBlocker::kPolicyChanged);

template <typename Value>
concept Record = requires(Value value) { tie_fields(value); };
template <typename Value>
concept Enumerated = std::is_enum_v<Value> || std::same_as<Value, bool>;
template <typename Value>
concept Sequence = requires(Value value) { value.size(); };
template <typename Value>
concept Optional = requires(Value value) { value.has_value(); };

template <typename Value>
void encode_value(const Value& value, std::string& output) {
  if constexpr (Record<Value>) {
    std::string fields;
    std::apply([&](const auto&... field) { (encode_value(field, fields), ...); },
               tie_fields(value));
    encode_value(static_cast<std::uint32_t>(fields.size()), output);
    output += fields;
  } else if constexpr (std::same_as<Value, RetiredFlag>) {
    encode_value(true, output);
  } else if constexpr (Enumerated<Value>) {
    output.push_back(static_cast<char>(value));
  } else if constexpr (Sequence<Value>) {
    encode_value(static_cast<std::uint32_t>(value.size()), output);
    std::ranges::for_each(value, [&](const auto& element) { encode_value(element, output); });
  } else if constexpr (Optional<Value>) {
    encode_value(value.has_value(), output);
    if (value) {
      encode_value(*value, output);
    }
  } else {
    static_assert(std::has_unique_object_representations_v<Value>);
    output.append(reinterpret_cast<const char*>(&value), sizeof(value));
  }
}

// Removes `value` from the front of `input`. Returns false if it is truncated or out of range.
template <typename Value>
bool decode_value(std::string_view& input, Value& value) {
  std::uint32_t size = 0;
  if constexpr (Record<Value>) {
    if (!decode_value(input, size) || size > input.size()) {
      return false;
    }
    std::string_view fields = input.substr(0, size);
    input.remove_prefix(size);
    return std::apply(
        [&](auto&... field) { return ((fields.empty() || decode_value(fields, field)) && ...); },
        tie_fields(value));
  } else if constexpr (std::same_as<Value, const RetiredFlag>) {
    bool flag = false;
    return decode_value(input, flag);
  } else if constexpr (Enumerated<Value>) {
    std::uint8_t number = 0;
    const bool is_complete = decode_value(input, number);
    value = static_cast<Value>(number);
    return is_complete && number <= static_cast<std::uint8_t>(std::get<Value>(kMaxValues));
  } else if constexpr (std::same_as<Value, InstanceAttributes>) {
    std::vector<std::pair<std::string, std::string>> entries;
    const bool is_valid = decode_value(input, entries);
    value.insert(entries.begin(), entries.end());
    return is_valid;
  } else if constexpr (Sequence<Value>) {
    if (!decode_value(input, size) || size > input.size()) {
      return false;
    }
    value.resize(size);
    return std::ranges::all_of(value, [&](auto& element) { return decode_value(input, element); });
  } else if constexpr (Optional<Value>) {
    bool has_value = false;
    return decode_value(input, has_value) && (!has_value || decode_value(input, value.emplace()));
  } else {
    if (input.size() < sizeof(value)) {
      return false;
    }
    input.remove_prefix(input.copy(reinterpret_cast<char*>(&value), sizeof(value)));
    return true;
  }
}

template <std::size_t kIndex = 0>
bool decode_alternative(std::size_t type_index, std::string_view& input, WatchdogMessage& message) {
  if constexpr (kIndex == std::variant_size_v<WatchdogMessage>) {
    return false;
  } else {
    return type_index == kIndex ? decode_value(input, message.emplace<kIndex>())
                                : decode_alternative<kIndex + 1>(type_index, input, message);
  }
}

}  // namespace

std::string encode_watchdog_message(const WatchdogMessage& message) {
  std::string packet{kProtocolVersion, static_cast<char>(message.index())};
  std::visit([&](const auto& value) { encode_value(value, packet); }, message);
  return packet;
}

std::optional<WatchdogMessage> decode_watchdog_message(std::string_view packet) {
  // The daemon of 0.6.0 sends its lease extensions and first requests, and writes the mark file, in
  // this version. It lacks the length prefix, and none of these records contains another.
  constexpr char kUnprefixedVersion = 1;
  if (packet.size() < 2 || (packet[0] != kProtocolVersion && packet[0] != kUnprefixedVersion)) {
    return std::nullopt;
  }
  std::string record;
  if (packet[0] == kUnprefixedVersion) {
    encode_value(static_cast<std::uint32_t>(packet.size() - 2), record);
  }
  record += packet.substr(2);
  std::string_view input = record;
  WatchdogMessage message;
  if (decode_alternative(static_cast<std::uint8_t>(packet[1]), input, message) && input.empty()) {
    return message;
  }
  return std::nullopt;
}

}  // namespace qfence

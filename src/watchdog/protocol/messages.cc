// Encoded without protobuf, which would be most of the code in the watchdog's locked memory.

#include "watchdog/protocol/messages.h"

#include <algorithm>
#include <tuple>
#include <type_traits>

namespace qfence {
namespace {

constexpr std::uint8_t kProtocolVersion = 1;

template <typename Value, typename Type>
concept Is = std::same_as<std::remove_const_t<Value>, Type>;

auto tie_fields(Is<Subscription> auto& value) { return std::tie(value.member_identity); }
auto tie_fields(Is<Ping> auto& /*value*/) { return std::tie(); }
auto tie_fields(Is<WatchdogPolicy> auto& value) {
  return std::tie(value.join_token, value.incarnation, value.is_revoked, value.revocation_reason,
                  value.arm_generation, value.is_disarmed, value.pauses_on_lease_loss);
}
auto tie_fields(Is<LeaseExtension> auto& value) {
  return std::tie(value.incarnation, value.deadline, value.stop_budget);
}
auto tie_fields(Is<InstanceRequest> auto& value) {
  return std::tie(value.incarnation, value.vm, value.epoch, value.goal, value.launch.arguments,
                  value.launch.is_guest, value.launch.can_freeze, value.launch.input,
                  value.target_epoch, value.send_arguments, value.is_forced);
}
auto tie_fields(Is<WatchdogInfo> auto& value) {
  return std::tie(value.accepts_guests, value.device, value.extra_stop_budget);
}
auto tie_fields(Is<AbandonedLease> auto& value) {
  return std::tie(value.incarnation, value.final_deadline);
}
auto tie_fields(Is<WatchdogStatus> auto& value) {
  return std::tie(value.phase, value.join_token, value.incarnation, value.abandoned_lease,
                  value.arm_generation, value.is_disarmed, value.stop_budget,
                  value.last_fence_reason);
}
auto tie_fields(Is<InstanceReport> auto& value) {
  return std::tie(value.vm, value.epoch, value.phase, value.stop_cause, value.detail);
}
auto tie_fields(Is<DurableMark> auto& value) {
  return std::tie(value.boot_id, value.term, value.vote, value.last_log_term, value.last_log_index,
                  value.write_sequence);
}

// The highest value of each type that is encoded as one byte.
constexpr std::tuple kMaxValues(true, WatchdogPhase::kFrozen, InstanceGoal::kSend,
                                InstancePhase::kStopped, StopCause::kLeaseLost);

template <typename Value>
concept Record = requires(Value value) { tie_fields(value); };
template <typename Value>
concept Enumerated = std::is_enum_v<Value> || std::same_as<Value, bool>;
template <typename Value>
concept Sequence = requires(Value value) { value.resize(0); };
template <typename Value>
concept Optional = requires(Value value) { value.has_value(); };

template <typename Value>
void encode_value(const Value& value, std::string& output) {
  if constexpr (Record<Value>) {
    std::apply([&](const auto&... fields) { (encode_value(fields, output), ...); },
               tie_fields(value));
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
  if constexpr (Record<Value>) {
    return std::apply([&](auto&... fields) { return (decode_value(input, fields) && ...); },
                      tie_fields(value));
  } else if constexpr (Enumerated<Value>) {
    std::uint8_t number = 0;
    const bool is_complete = decode_value(input, number);
    value = static_cast<Value>(number);
    return is_complete && number <= static_cast<std::uint8_t>(std::get<Value>(kMaxValues));
  } else if constexpr (Sequence<Value>) {
    std::uint32_t size = 0;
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
  std::uint8_t version = 0;
  std::uint8_t type_index = 0;
  WatchdogMessage message;
  if (decode_value(packet, version) && version == kProtocolVersion &&
      decode_value(packet, type_index) && decode_alternative(type_index, packet, message) &&
      packet.empty()) {
    return message;
  }
  return std::nullopt;
}

}  // namespace qfence

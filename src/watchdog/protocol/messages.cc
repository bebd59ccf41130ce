// Encoded without protobuf, which would be most of the code in the watchdog's locked memory.

#include "watchdog/protocol/messages.h"

#include <algorithm>
#include <charconv>
#include <tuple>
#include <type_traits>

namespace qfence {
namespace {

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
                  value.launch.is_guest, value.launch.permits_unverified_freeze, value.launch.input,
                  value.target_epoch, value.send_arguments, value.is_forced, value.attributes,
                  value.has_lost_storage);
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
                  value.last_fence_reason, value.forwards_attributes, value.device_error);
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

// The number of leading fields that ProtocolVersion::kFixed has. These never change.
template <typename Value>
constexpr std::size_t kFixedFieldCount = 0;
template <>
constexpr std::size_t kFixedFieldCount<Subscription> = 1;
template <>
constexpr std::size_t kFixedFieldCount<WatchdogPolicy> = 7;
template <>
constexpr std::size_t kFixedFieldCount<LeaseExtension> = 3;
template <>
constexpr std::size_t kFixedFieldCount<InstanceRequest> = 11;
template <>
constexpr std::size_t kFixedFieldCount<WatchdogInfo> = 3;
template <>
constexpr std::size_t kFixedFieldCount<AbandonedLease> = 2;
template <>
constexpr std::size_t kFixedFieldCount<WatchdogStatus> = 8;
template <>
constexpr std::size_t kFixedFieldCount<InstanceReport> = 5;
template <>
constexpr std::size_t kFixedFieldCount<LastPersistedRaftState> = 6;

// The highest value of each type that is encoded as one byte. Version 0.4.0 refuses a higher value
// of the first five, so add a field instead of an enumerator.
constexpr std::tuple kMaxValues(true, WatchdogPhase::kFrozen, InstanceGoal::kSend,
                                InstancePhase::kStopped, StopCause::kStartTimedOut);

template <typename Value>
concept Record = requires(Value value) { tie_fields(value); };
template <typename Value>
concept Enumerated = std::is_enum_v<Value> || std::same_as<Value, bool>;
template <typename Value>
concept Sequence = requires(Value value) { value.size(); };
template <typename Value>
concept Optional = requires(Value value) { value.has_value(); };

// Calls `visit` for each field of `record` that `version` has.
template <typename Value>
void visit_fields(Value& record, ProtocolVersion version, const auto& visit) {
  std::size_t index = 0;
  const auto visit_if_present = [&](auto& field) {
    if (version != ProtocolVersion::kFixed ||
        index++ < kFixedFieldCount<std::remove_const_t<Value>>) {
      visit(field);
    }
  };
  std::apply([&](auto&... fields) { (visit_if_present(fields), ...); }, tie_fields(record));
}

template <typename Value>
void encode_value(const Value& value, ProtocolVersion version, std::string& output) {
  if constexpr (Record<Value>) {
    std::string fields;
    visit_fields(value, version, [&](const auto& field) { encode_value(field, version, fields); });
    if (version != ProtocolVersion::kFixed) {
      encode_value(static_cast<std::uint32_t>(fields.size()), version, output);
    }
    output += fields;
  } else if constexpr (Enumerated<Value>) {
    output.push_back(static_cast<char>(value));
  } else if constexpr (Sequence<Value>) {
    encode_value(static_cast<std::uint32_t>(value.size()), version, output);
    std::ranges::for_each(value,
                          [&](const auto& element) { encode_value(element, version, output); });
  } else if constexpr (Optional<Value>) {
    encode_value(value.has_value(), version, output);
    if (value) {
      encode_value(*value, version, output);
    }
  } else {
    static_assert(std::has_unique_object_representations_v<Value>);
    output.append(reinterpret_cast<const char*>(&value), sizeof(value));
  }
}

// Removes `value` from the front of `input`. Returns false if it is truncated or out of range.
template <typename Value>
bool decode_value(std::string_view& input, ProtocolVersion version, Value& value) {
  std::uint32_t size = 0;
  if constexpr (Record<Value>) {
    bool is_valid = true;
    if (version == ProtocolVersion::kFixed) {
      visit_fields(value, version, [&](auto& field) {
        is_valid = is_valid && decode_value(input, version, field);
      });
      return is_valid;
    }
    if (!decode_value(input, version, size) || size > input.size()) {
      return false;
    }
    std::string_view fields = input.substr(0, size);
    input.remove_prefix(size);
    visit_fields(value, version, [&](auto& field) {
      is_valid = is_valid && (fields.empty() || decode_value(fields, version, field));
    });
    return is_valid;
  } else if constexpr (Enumerated<Value>) {
    std::uint8_t number = 0;
    const bool is_complete = decode_value(input, version, number);
    value = static_cast<Value>(number);
    return is_complete && number <= static_cast<std::uint8_t>(std::get<Value>(kMaxValues));
  } else if constexpr (std::same_as<Value, InstanceAttributes>) {
    std::vector<std::pair<std::string, std::string>> entries;
    const bool is_valid = decode_value(input, version, entries);
    value.insert(entries.begin(), entries.end());
    return is_valid;
  } else if constexpr (Sequence<Value>) {
    if (!decode_value(input, version, size) || size > input.size()) {
      return false;
    }
    value.resize(size);
    return std::ranges::all_of(
        value, [&](auto& element) { return decode_value(input, version, element); });
  } else if constexpr (Optional<Value>) {
    bool has_value = false;
    return decode_value(input, version, has_value) &&
           (!has_value || decode_value(input, version, value.emplace()));
  } else {
    if (input.size() < sizeof(value)) {
      return false;
    }
    input.remove_prefix(input.copy(reinterpret_cast<char*>(&value), sizeof(value)));
    return true;
  }
}

template <std::size_t kIndex = 0>
bool decode_alternative(std::size_t type_index, std::string_view& input, ProtocolVersion version,
                        WatchdogMessage& message) {
  if constexpr (kIndex == std::variant_size_v<WatchdogMessage>) {
    return false;
  } else {
    return type_index == kIndex
               ? decode_value(input, version, message.emplace<kIndex>())
               : decode_alternative<kIndex + 1>(type_index, input, version, message);
  }
}

}  // namespace

// In version 0.4.0 it equals extra_stop_budget. Version 0.5.0 adds the shortest time to a reset,
// which follows from the number of whole device timeouts in extra_stop_budget.
Duration get_reset_latency(const WatchdogInfo& info) {
  constexpr std::string_view kTimeoutPrefix = ", timeout ";
  const std::size_t prefix_index = info.device.rfind(kTimeoutPrefix);
  int timeout_s = 0;
  if (prefix_index != std::string::npos) {
    std::from_chars(info.device.data() + prefix_index + kTimeoutPrefix.size(),
                    info.device.data() + info.device.size(), timeout_s);
  }
  if (info.reset_latency > 0s || timeout_s <= 0) {
    return std::max(info.reset_latency, info.extra_stop_budget);
  }
  const std::chrono::seconds timeout(timeout_s);
  switch (info.extra_stop_budget / timeout) {
    case 1:
    case 3:
      return info.extra_stop_budget + timeout;
    case 2:
      return info.extra_stop_budget + 2 * timeout;
    default:
      return info.extra_stop_budget;
  }
}

std::string encode_watchdog_message(const WatchdogMessage& message, ProtocolVersion version) {
  std::string packet{static_cast<char>(version), static_cast<char>(message.index())};
  std::visit([&](const auto& value) { encode_value(value, version, packet); }, message);
  return packet;
}

std::optional<WatchdogMessage> decode_watchdog_message(std::string_view packet) {
  if (packet.size() < 2) {
    return std::nullopt;
  }
  const auto version = static_cast<ProtocolVersion>(packet[0]);
  const auto type_index = static_cast<std::uint8_t>(packet[1]);
  packet.remove_prefix(2);
  WatchdogMessage message;
  if ((version == ProtocolVersion::kFixed || version == ProtocolVersion::kExtensible) &&
      decode_alternative(type_index, packet, version, message) && packet.empty()) {
    return message;
  }
  return std::nullopt;
}

}  // namespace qfence

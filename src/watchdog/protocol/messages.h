#pragma once

// The messages between qfenced and qfence-watchdog. Each is one packet: a version byte, the index
// of its type in WatchdogMessage, and its fields. An upgrade replaces the daemon while the old
// watchdog keeps running, so never change or reorder a type, a field or an enumerator. To add a
// field, append it to its tie_fields() in messages.cc; its default must describe an older peer.

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "base/host_runtime.h"
#include "core/raft/last_persisted_state.h"
#include "core/watchdog/instance_table.h"

namespace qfence {

// Answered by WatchdogInfo, every known InstanceReport and WatchdogStatus, then by each change.
struct Subscription {
  std::string member_identity;  // See WatchdogCore::handle_member(). Empty for an observer.
};

// The watchdog sends it back to a subscriber.
struct Ping {};

// A client sends an empty one first, to offer ProtocolVersion::kExtensible. Version 0.4.0 ignores
// it.
struct WatchdogInfo {
  bool accepts_guests = false;
  std::string device;  // Empty for the stand-in timer.
  Duration extra_stop_budget{};
  std::string storage_filter_error =
      "qfence-watchdog 0.4.0 is still running";  // Empty if it works.
  Duration min_stop_budget{};
  Duration reset_latency{};  // Zero from versions 0.4.0 and 0.5.0; use get_reset_latency().
};

Duration get_reset_latency(const WatchdogInfo& info);

using WatchdogMessage =
    std::variant<Subscription, WatchdogPolicy, LeaseExtension, InstanceRequest, WatchdogInfo,
                 WatchdogStatus, InstanceReport, LastPersistedRaftState, Ping>;

// The file in the runtime directory in which the daemon stores its encoded LastPersistedRaftState.
// A watchdog removes it before it accepts connections.
constexpr std::string_view kMarkFileName = "mark";

enum class ProtocolVersion : std::uint8_t {
  // That of version 0.4.0, which closes the connection after an unknown field or type.
  kFixed = 1,
  // Each record has a length prefix. A missing field keeps its default, an unknown field is
  // skipped, and so is a whole message with an unknown type or enumerator.
  kExtensible = 2,
};

// With kFixed, omits the fields that version 0.4.0 lacks.
std::string encode_watchdog_message(const WatchdogMessage& message,
                                    ProtocolVersion version = ProtocolVersion::kFixed);
// Accepts both versions.
std::optional<WatchdogMessage> decode_watchdog_message(std::string_view packet);

}  // namespace qfence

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

struct WatchdogInfo {
  bool accepts_guests = false;
  std::string device;  // Empty for the stand-in timer.
  Duration extra_stop_budget{};
  std::string storage_filter_error;  // Empty if it works.
  Duration min_stop_budget{};
  Duration reset_latency{};
};

using WatchdogMessage =
    std::variant<Subscription, WatchdogPolicy, LeaseExtension, InstanceRequest, WatchdogInfo,
                 WatchdogStatus, InstanceReport, LastPersistedRaftState, Ping>;

// The file in the runtime directory in which the daemon stores its encoded LastPersistedRaftState.
// A watchdog removes it before it accepts connections.
constexpr std::string_view kMarkFileName = "mark";

// Each record has a length prefix. A missing field keeps its default, an unknown field is skipped,
// and so is a whole message with an unknown type or enumerator.
constexpr char kProtocolVersion = 2;

std::string encode_watchdog_message(const WatchdogMessage& message);
std::optional<WatchdogMessage> decode_watchdog_message(std::string_view packet);

}  // namespace qfence

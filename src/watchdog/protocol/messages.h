#pragma once

// The messages between qfenced and qfence-watchdog. Each is one packet: a version byte, the index
// of its type in WatchdogMessage, and its fields. An upgrade replaces the daemon while the old
// watchdog keeps running, so never change or reorder a type; append a new one.

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "base/host_runtime.h"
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
};

using WatchdogMessage =
    std::variant<Subscription, WatchdogPolicy, LeaseExtension, InstanceRequest, WatchdogInfo,
                 WatchdogStatus, InstanceReport, DurableMark, Ping>;

// The file in the runtime directory in which the daemon stores its encoded DurableMark. A watchdog
// removes it before it accepts connections.
constexpr std::string_view kMarkFileName = "mark";

std::string encode_watchdog_message(const WatchdogMessage& message);
std::optional<WatchdogMessage> decode_watchdog_message(std::string_view packet);

}  // namespace qfence

#pragma once

// The values exchanged between a host's control logic and its watchdog and hypervisor.
// Every command is idempotent, and every status or report replaces the previous one.

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/short_lease.h"
#include "base/time.h"

namespace qfence {

enum class WatchdogPhase {
  kStopping,  // VMs of a lost or earlier incarnation may exist. The host must not join.
  kUnbound,   // Verified: no VM exists. The host may join with join_token.
  kBound,     // Bound to an incarnation that has no lease yet. Launches are not admitted.
  kLeased,    // The lease is usable, or the watchdog is disarmed. Launches are admitted.
  kFrozen,    // Pause mode: the lease ran out and the VMs are frozen. A renewal resumes them.
};

// An incarnation that the watchdog will never renew, and whose VMs it has verified to be gone.
struct AbandonedLease {
  Incarnation incarnation;
  MonotonicTime final_deadline;

  bool operator==(const AbandonedLease&) const = default;
};

struct WatchdogStatus {
  WatchdogPhase phase = WatchdogPhase::kStopping;
  // Random and non-zero. Drawn anew on each entry to kUnbound; binds at most one incarnation.
  std::uint64_t join_token = 0;
  Incarnation incarnation;  // Set in kBound, kLeased and kFrozen.
  std::optional<AbandonedLease> abandoned_lease;
  // The newest WatchdogPolicy::arm_generation in force. An arm is in force only once the timer runs
  // against a usable lease, or the VMs are verified to be gone or frozen.
  std::uint64_t arm_generation = 0;
  bool is_disarmed = false;
  Duration stop_budget{};         // The effective value, which a hardware device can enlarge.
  std::string last_fence_reason;  // Survives a reset.
  // Set by the daemon while the watchdog does not answer, or has a device_error. The host then
  // renews nothing, because grants that the watchdog never learns of would only delay the recovery
  // after its reset.
  bool is_unresponsive = false;
  std::string device_error;  // Why keepalives fail. The watchdog accepts no lease meanwhile.
  Duration min_lease{};  // Set by the daemon: the shortest lease that the device permits, or zero.
  ShortLeaseStatus short_lease;
  std::string version = "0.6.0";  // The watchdog's release. That one sends none.

  bool operator==(const WatchdogStatus&) const = default;
};

// The committed state of this host's membership. The watchdog ignores a policy whose join_token is
// not its current one, and the arming fields of a policy with an older arm_generation.
struct WatchdogPolicy {
  std::uint64_t join_token = 0;
  Incarnation incarnation;
  bool is_revoked = false;  // Kill the VMs now, also frozen ones, and abandon the incarnation.
  std::string revocation_reason;
  std::uint64_t arm_generation = 0;
  bool is_disarmed = false;
  bool pauses_on_lease_loss = false;
  ShortLeasePolicy short_lease;

  bool operator==(const WatchdogPolicy&) const = default;
};

// Sent by the lease thread. The watchdog ignores another incarnation and an earlier deadline.
struct LeaseExtension {
  Incarnation incarnation;
  MonotonicTime deadline;  // Of the long lease.
  Duration stop_budget{};
  // Of the newest renewal such that a majority granted it or a later one.
  std::optional<MonotonicTime> send_time;
};

enum class InstanceGoal {
  kRun,      // Launch unless this epoch was admitted before; resume if paused by a migration.
  kResume,   // Resume a migration target. Never launches: an unknown epoch is reported stopped.
  kStop,     // Stop and verify. An epoch that was never admitted is barred and reported stopped.
  kReceive,  // Admit a paused migration target, then report kStandby.
  kSend,     // Migrate to the target. The source does not resume without a later kRun.
};

// The numeric values of both enumerations are stored in the log; do not renumber them.
enum class InstancePhase {
  kStarting = 0,    // Admitted. It counts as running until a verified stop.
  kRunning = 1,     // It has opened its disk.
  kStandby = 2,     // A migration target that is ready to receive.
  kSendFailed = 3,  // A migration source whose transfer failed. It still exists, possibly paused.
  kStopped = 4,     // Verified: the process is gone and its I/O is closed. Final for this epoch.
  // Only from an agent to the leader: the start or stop is late, and `detail` says why.
  kOverdue = 5,
};

enum class StopCause {
  kNone = 0,
  kRequested = 1,
  kCrashed = 2,
  kStartFailed = 3,
  kMigrated = 4,
  kLeaseLost = 5,  // Killed or not admitted for lack of a lease; not a failure of the VM.
  // From feature version 1. These are not failures of the VM either.
  kDiskLocked = 6,          // The launch was refused, because another process holds an image lock.
  kStorageUnavailable = 7,  // A disk could not be opened or used, because its storage is down.
  kHypervisorUnavailable = 8,  // libvirtd did not answer.
  kStartTimedOut = 9,          // Set by the agent, which killed a launch that made no progress.
  // From feature version 3. The answer to a withdrawal of an epoch that was never admitted.
  kWithdrawn = 10,
};

// Values that the daemon and an instance's driver exchange. The watchdog forwards them and
// interprets none. A key contains no space, and is never removed.
using InstanceAttributes = std::map<std::string, std::string>;
// Of all keys and values of one instance in one direction, so that they fit in one packet.
constexpr std::size_t kMaxAttributeBytes = std::size_t{160} << 10;

struct InstanceReport {
  VmId vm;
  Epoch epoch;
  InstancePhase phase = InstancePhase::kStarting;
  StopCause stop_cause = StopCause::kNone;
  std::string detail;  // kStandby: the migration address. Otherwise an error text, or empty.
  InstanceAttributes attributes;  // The last value that the driver has set for each key.

  bool operator==(const InstanceReport&) const = default;
};

}  // namespace qfence

#pragma once

// The keys of InstanceAttributes that qfence-libvirt and qfenced exchange.

#include <string_view>

namespace qfence::guest_attribute {

// Set by the supervisor.

// The step of a launch. It changes only while the launch makes progress.
inline constexpr std::string_view kLaunchProgress = "launch_progress";
// Empty while the guest executes. Otherwise "paused", "io_blocked", "suspended" or "panicked".
inline constexpr std::string_view kGuestState = "guest_state";
// Why the running domain could not be fenced or recovered as it is, or empty.
inline constexpr std::string_view kProblem = "problem";
// Of an outgoing migration: "TRANSFERRED_MIB REMAINING_MIB".
inline constexpr std::string_view kMigrationProgress = "migration_progress";
// Not empty while a migration that qfence did not order may have taken the guest to another host.
inline constexpr std::string_view kForeignMigration = "foreign_migration";

// Set by both. The supervisor sets the result of extract_devices() when it differs from the VM's
// definition, and the daemon sets the same value once the committed definition reflects it.
inline constexpr std::string_view kDevices = "devices";

// The supervisor sets "paused" when QEMU has opened its disks and has not run. The daemon sets "0"
// until the guest's storage clients are committed, and then "1".
inline constexpr std::string_view kInspection = "inspection";

// Set by the daemon, to "1" or "0".

// The daemon acknowledges kDevices.
inline constexpr std::string_view kFollowsDevices = "follows_devices";
// VmSpec.ha.
inline constexpr std::string_view kRestartsGuest = "restarts_guest";

}  // namespace qfence::guest_attribute

// The supervisor's error text starts with one of these if the cause lies outside the VM. They are
// no attributes, so that a watchdog of version 0.4.0 forwards them too.
namespace qfence::failure_prefix {

inline constexpr std::string_view kDiskLocked = "[disk locked] ";
inline constexpr std::string_view kStorageUnavailable = "[storage unavailable] ";
inline constexpr std::string_view kHypervisorUnavailable = "[libvirtd unavailable] ";

}  // namespace qfence::failure_prefix

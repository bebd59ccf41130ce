#pragma once

// The keys of InstanceAttributes that qfence-libvirt and qfenced exchange.

#include <string_view>

namespace qfence::guest_attribute {

// Set by the supervisor.

// The step of a launch. It changes only while the launch makes progress.
inline constexpr std::string_view kLaunchProgress = "launch_progress";
// Empty while the guest is healthy. Otherwise "paused", "io_blocked", "suspended", "panicked" or
// "unresponsive".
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
// The supervisor starts that value with this text and the number of changes that it has seen, so
// that no acknowledgement fits a later value.
inline constexpr std::string_view kDeviceSequencePrefix = "<domain sequence=\"";

// The supervisor sets "paused" when QEMU has opened its disks and has not run. The daemon sets "0"
// until the guest's storage clients are committed, and then "1".
inline constexpr std::string_view kInspection = "inspection";

// The daemon sets kDefine. The supervisor gives the domain a persistent definition, and sets
// kDefined or an error text. Once the VM can never start again, the daemon sets kDetach.
inline constexpr std::string_view kRelease = "release";
inline constexpr const char* kDefine = "define";
inline constexpr const char* kDefined = "defined";
inline constexpr const char* kDetach = "detach";

// Set by the daemon for a migration's target: extract_devices() of the definition that the source
// has left.
inline constexpr std::string_view kSourceDevices = "source_devices";

// Set by the daemon: compute_image_digest() of the VM's pending libvirt_xml, or empty.
inline constexpr std::string_view kPendingImages = "pending_images";

// Set by the daemon for both sides of a migration that is to be aborted: its target's epoch.
inline constexpr std::string_view kCancelledMigration = "cancelled_migration";

// Set by the daemon, in milliseconds.

// VmSpec.guest_timeout_ms.
inline constexpr std::string_view kGuestTimeout = "guest_timeout_ms";
// The time from the instance's start during which a hung guest is not restarted.
inline constexpr std::string_view kMinUptime = "min_uptime_ms";

// Set by the daemon, to "1" or "0".

// The host has lost storage that the guest uses.
inline constexpr std::string_view kLostStorage = "lost_storage";
// Always "1". Only supervisors of 0.6.0 read them, and otherwise hold no guest during a disk
// switch.
inline constexpr std::string_view kFollowsDevices = "follows_devices";
inline constexpr std::string_view kFollowsJobPhases = "follows_job_phases";
// VmSpec.ha.
inline constexpr std::string_view kRestartsGuest = "restarts_guest";

}  // namespace qfence::guest_attribute

// The supervisor's error text starts with one of these if the cause lies outside the VM.
namespace qfence::failure_prefix {

inline constexpr std::string_view kDiskLocked = "[disk locked] ";
inline constexpr std::string_view kStorageUnavailable = "[storage unavailable] ";
inline constexpr std::string_view kHypervisorUnavailable = "[libvirtd unavailable] ";
// Set by the agent below feature version 1, where each failed start is repeated on the same host.
inline constexpr std::string_view kHostFailure = "its host could not start it: ";
// It stays in Vm::failure_detail, where it starts VmSpec.guest_restart_interval_ms.
inline constexpr std::string_view kGuestHung = "the guest hung: ";
// The start could corrupt a disk. From feature version 2 no other host tries it, because that host
// might not see the danger.
inline constexpr std::string_view kUnsafeStart = "unsafe: ";
// Part of such a refusal, if the VM may have last written another image than its definition's.
inline constexpr std::string_view kUncertainTopImage = "its top image is uncertain";

}  // namespace qfence::failure_prefix

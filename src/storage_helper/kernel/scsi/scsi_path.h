#pragma once

// Persistent reservations (SPC-4) on one path to a logical unit, through the kernel's SG_IO. A
// registration belongs to one path. The ioctls IOC_PR_* cannot read keys, and on a multipath device
// they undo every registration if one path is down.

#include <array>
#include <cstdint>
#include <filesystem>
#include <set>
#include <string>
#include <vector>

#include "base/result.h"
#include "core/state/datastores/iscsi_fence.h"

namespace qfence {

// Write Exclusive, All Registrants: it lasts as long as any key is registered.
inline constexpr std::uint8_t kAllRegistrantsType = 7;
// How often a command is repeated after a unit attention.
inline constexpr int kMaxUnitAttentionCount = 8;

enum class ReservationAction : std::uint8_t {
  kRegister = 0,
  kReserve = 1,
  kRelease = 2,
  kPreemptAndAbort = 5,
  kRegisterAndIgnoreKey = 6,
};

// PERSISTENT RESERVE OUT.
struct ReservationCommand {
  std::array<std::uint8_t, 10> block;
  std::array<std::uint64_t, 3> parameters;
};
ReservationCommand make_reservation_command(ReservationAction action, std::uint64_t own_key,
                                            std::uint64_t action_key);

// Errors: kConflict for RESERVATION CONFLICT, kInvalidArgument if the unit refuses the command, and
// kSystem if the outcome is unknown.
struct ScsiPath {
  std::string name;      // Such as "sdb".
  std::string sequence;  // The kernel's diskseq, which tells apart two devices that had this name.

  std::string read_unit_id() const;
  bool is_running() const;
  // One element for each registered path of any host.
  Result<std::vector<std::uint64_t>> read_keys() const;
  // The same with their initiators. LIO omits those that do not fit into 64 KiB.
  Result<std::vector<ScsiRegistration>> read_registrations() const;
  // Returns 0 if there is no reservation.
  Result<std::uint8_t> read_reservation_type() const;
  Status send_action(ReservationAction action, std::uint64_t own_key,
                     std::uint64_t action_key) const;
  // Whether a process of this machine, also a killed one, awaits the kernel's result of a
  // kRegisterAndIgnoreKey on this path.
  bool has_pending_registration() const;
  // A MODE SELECT without pages, which changes nothing, and which a reservation rejects like a
  // write. COMPARE AND WRITE would too, but its rejection corrupts the memory of LIO
  // (Linux 6.1).
  Status send_neutral_write() const;

  auto operator<=>(const ScsiPath&) const = default;
};

// The disks below a block device, through any layers of partitions and device mapper.
Result<std::set<ScsiPath>> list_scsi_paths(const std::filesystem::path& device);
// The same for its directory in sysfs.
std::set<ScsiPath> list_paths_of_entry(const std::filesystem::path& entry);
Result<std::filesystem::path> find_sysfs_entry(const std::filesystem::path& device);
// Without the final line break. Empty if it cannot be read.
std::string read_sysfs_attribute(const std::filesystem::path& path);

}  // namespace qfence

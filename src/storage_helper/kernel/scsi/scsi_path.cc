#include "storage_helper/kernel/scsi/scsi_path.h"

#include <endian.h>
#include <fcntl.h>
#include <scsi/scsi.h>
#include <scsi/sg.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <boost/endian/conversion.hpp>
#include <span>

#include "base/integer_parser.h"
#include "base/os/file_descriptor.h"
#include "base/os/files.h"

namespace qfence {
namespace {

using CommandBlock = std::array<std::uint8_t, 10>;

constexpr unsigned kCommandTimeoutMs = 10'000;
constexpr std::uint8_t kReservationConflictStatus = 0x18;
constexpr std::uint8_t kReadKeysAction = 0;
constexpr std::uint8_t kReadReservationAction = 1;
constexpr std::uint8_t kReadFullStatusAction = 3;
// LIO writes up to 32 bytes past a full buffer, which must stay within its last page.
constexpr std::size_t kFullStatusBytes = 0xfe00;
constexpr std::size_t kUsualResponseWordCount = 512;
constexpr std::size_t kMaxResponseWordCount = 8191;  // The allocation length has 16 bits.

std::string read_attribute(const std::string& disk, const char* attribute) {
  std::string text = read_sysfs_attribute(fmt::format("/sys/class/block/{}/{}", disk, attribute));
  text.erase(text.find_last_not_of(' ') + 1);
  return text;
}

void collect_paths(const std::filesystem::path& entry, std::set<ScsiPath>& paths) {
  std::error_code error;
  std::filesystem::path directory = std::filesystem::canonical(entry, error);
  if (std::filesystem::exists(directory / "partition", error)) {
    directory = directory.parent_path();
  }
  if (!std::filesystem::exists(directory / "dm", error)) {
    paths.insert({directory.filename(), read_attribute(directory.filename(), "diskseq")});
    return;
  }
  for (const auto& lower : std::filesystem::directory_iterator(directory / "slaves", error)) {
    collect_paths(lower.path(), paths);
  }
}

// Closing a writable descriptor would make udev scan the device.
FileDescriptor open_device(const std::string& disk) {
  return FileDescriptor(::open(("/dev/" + disk).c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
}

// An advisory lock on a byte of the device node that neither QEMU nor udev uses.
struct flock make_registration_lock(short type) {
  constexpr off_t kLockedByte = 0x7166;
  return {.l_type = type, .l_whence = SEEK_SET, .l_start = kLockedByte, .l_len = 1};
}

Status send_command(const std::string& disk, CommandBlock command, int direction,
                    std::span<std::uint64_t> data) {
  const FileDescriptor device = open_device(disk);
  for (int attempt = 0;; ++attempt) {
    std::array<std::uint8_t, 32> sense{};
    sg_io_hdr_t header{.interface_id = 'S',
                       .dxfer_direction = direction,
                       .cmd_len = command.size(),
                       .mx_sb_len = sense.size(),
                       .dxfer_len = static_cast<unsigned>(data.size_bytes()),
                       .dxferp = data.data(),
                       .cmdp = command.data(),
                       .sbp = sense.data(),
                       .timeout = kCommandTimeoutMs};
    if (!device.is_open() || ::ioctl(device.get(), SG_IO, &header) != 0) {
      return make_errno_error("send a SCSI command to " + disk);
    }
    if (header.status == kReservationConflictStatus) {
      return make_error(ErrorCode::kConflict, "{} reports a reservation conflict", disk);
    }
    if ((header.info & SG_INFO_OK_MASK) == SG_INFO_OK) {
      return {};
    }
    const bool has_descriptor_format = (sense[0] & 0x7fU) >= 0x72;
    const unsigned sense_key = sense[has_descriptor_format ? 1 : 2] & 0x0fU;
    if (sense_key != UNIT_ATTENTION || attempt == kMaxUnitAttentionCount) {
      return make_error(
          sense_key == ILLEGAL_REQUEST ? ErrorCode::kInvalidArgument : ErrorCode::kSystem,
          "SCSI command {:#x}, action {}, failed on {}: status={:#x}, host_status={:#x}, "
          "sense_key={:#x}",
          command[0], command[1], disk, header.status, header.host_status, sense_key);
    }
  }
}

Status send_reservation_query(const std::string& disk, std::uint8_t action,
                              std::span<std::uint64_t> response) {
  CommandBlock command{PERSISTENT_RESERVE_IN, action};
  boost::endian::store_big_u16(&command[7], response.size_bytes());
  return send_command(disk, command, SG_DXFER_FROM_DEV, response);
}

// An iSCSI TransportID has a header of 4 bytes, and then NAME or NAME,i,0xISID.
void parse_transport_id(std::span<const std::uint8_t> id, ScsiRegistration& registration) {
  constexpr std::uint8_t kIscsiProtocol = 5;
  constexpr std::string_view kSeparator = ",i,0x";
  if (id.size() < 4 || (id[0] & 0x0fU) != kIscsiProtocol) {
    return;
  }
  const std::string text(id.begin() + 4, std::find(id.begin() + 4, id.end(), 0));
  const std::size_t position = text.rfind(kSeparator);
  registration.initiator = text.substr(0, position);
  if (position != std::string::npos) {
    registration.isid = parse_unsigned(text.substr(position + kSeparator.size()), 16);
  }
}

// Returns the big-endian words that follow the header of a PERSISTENT RESERVE IN response.
Result<std::vector<std::uint64_t>> read_reservation_data(
    const std::string& disk, std::uint8_t action,
    std::size_t buffer_word_count = kUsualResponseWordCount) {
  std::vector<std::uint64_t> words(buffer_word_count);
  QFENCE_RETURN_IF_ERROR(send_reservation_query(disk, action, words));
  std::ranges::transform(words, words.begin(), [](std::uint64_t word) { return be64toh(word); });
  const std::size_t word_count = static_cast<std::uint32_t>(words[0]) / sizeof(std::uint64_t);
  // Older LIO targets report the truncated length, so a full buffer may be incomplete.
  const bool is_full = word_count + 1 >= words.size();
  if (is_full && buffer_word_count < kMaxResponseWordCount) {
    return read_reservation_data(disk, action, kMaxResponseWordCount);
  }
  if (is_full) {
    return make_error(ErrorCode::kTooLarge, "{} has {} keys; the limit is {}", disk, word_count,
                      words.size() - 2);
  }
  words.erase(words.begin());
  words.resize(word_count);
  return words;
}

}  // namespace

ReservationCommand make_reservation_command(ReservationAction action, std::uint64_t own_key,
                                            std::uint64_t action_key) {
  constexpr std::uint64_t kPersistThroughPowerLoss = 1ULL << 24U;
  const bool is_registration =
      action == ReservationAction::kRegister || action == ReservationAction::kRegisterAndIgnoreKey;
  return {{PERSISTENT_RESERVE_OUT, static_cast<std::uint8_t>(action),
           is_registration ? std::uint8_t{0} : kAllRegistrantsType, 0, 0, 0, 0, 0,
           sizeof(ReservationCommand::parameters), 0},
          {htobe64(own_key), htobe64(action_key),
           htobe64(is_registration ? kPersistThroughPowerLoss : 0)}};
}

std::string ScsiPath::read_unit_id() const { return read_attribute(name, "device/wwid"); }

bool ScsiPath::is_running() const { return read_attribute(name, "device/state") == "running"; }

Result<std::vector<std::uint64_t>> ScsiPath::read_keys() const {
  return read_reservation_data(name, kReadKeysAction);
}

Result<std::vector<ScsiRegistration>> ScsiPath::read_registrations() const {
  constexpr std::size_t kHeaderBytes = 8;
  constexpr std::size_t kDescriptorBytes = 24;  // Its last four are the length of its TransportID.
  std::vector<std::uint64_t> words(kFullStatusBytes / sizeof(std::uint64_t));
  QFENCE_RETURN_IF_ERROR(send_reservation_query(name, kReadFullStatusAction, words));
  std::span bytes(reinterpret_cast<const std::uint8_t*>(words.data()), kFullStatusBytes);
  bytes = bytes.subspan(kHeaderBytes, std::min<std::size_t>(boost::endian::load_big_u32(&bytes[4]),
                                                            kFullStatusBytes - kHeaderBytes));
  std::vector<ScsiRegistration> registrations;
  while (bytes.size() >= kDescriptorBytes) {
    const std::size_t id_size = boost::endian::load_big_u32(&bytes[kDescriptorBytes - 4]);
    if (id_size > bytes.size() - kDescriptorBytes) {
      break;
    }
    registrations.push_back({.key = boost::endian::load_big_u64(bytes.data())});
    parse_transport_id(bytes.subspan(kDescriptorBytes, id_size), registrations.back());
    bytes = bytes.subspan(kDescriptorBytes + id_size);
  }
  return registrations;
}

Result<std::uint8_t> ScsiPath::read_reservation_type() const {
  return read_reservation_data(name, kReadReservationAction).map([](const auto& words) {
    return static_cast<std::uint8_t>(words.size() < 2 ? 0 : (words[1] >> 16U) & 0x0fU);
  });
}

Status ScsiPath::send_action(ReservationAction action, std::uint64_t own_key,
                             std::uint64_t action_key) const {
  // SG_IO waits uninterruptibly, so this lock outlasts a kill until the command has ended.
  const FileDescriptor device = open_device(name);
  if (struct flock lock = make_registration_lock(F_RDLCK);
      action == ReservationAction::kRegisterAndIgnoreKey &&
      ::fcntl(device.get(), F_OFD_SETLK, &lock) != 0) {
    return make_errno_error("lock " + name);
  }
  ReservationCommand command = make_reservation_command(action, own_key, action_key);
  return send_command(name, command.block, SG_DXFER_TO_DEV, command.parameters);
}

bool ScsiPath::has_pending_registration() const {
  // A device that cannot be opened is offline, and the kernel has failed its commands.
  struct flock lock = make_registration_lock(F_WRLCK);
  return ::fcntl(open_device(name).get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

Status ScsiPath::send_neutral_write() const {
  constexpr std::uint8_t kPageFormat = 0x10;
  std::array<std::uint64_t, 1> header{};
  const Status status =
      send_command(name, {MODE_SELECT_10, kPageFormat, 0, 0, 0, 0, 0, 0, sizeof(header), 0},
                   SG_DXFER_TO_DEV, header);
  // A unit may refuse the empty list, after it has checked the reservation.
  return !status && status.error().code == ErrorCode::kInvalidArgument ? Status() : status;
}

Result<std::set<ScsiPath>> list_scsi_paths(const std::filesystem::path& device) {
  return find_sysfs_entry(device).map(list_paths_of_entry);
}

std::set<ScsiPath> list_paths_of_entry(const std::filesystem::path& entry) {
  std::set<ScsiPath> paths;
  collect_paths(entry, paths);
  return paths;
}

Result<std::filesystem::path> find_sysfs_entry(const std::filesystem::path& device) {
  struct stat status{};
  if (::stat(device.c_str(), &status) != 0) {
    return make_errno_error("access " + device.string());
  }
  if (!S_ISBLK(status.st_mode)) {
    return make_error(ErrorCode::kInvalidArgument, "{} is not a block device", device.string());
  }
  return fmt::format("/sys/dev/block/{}:{}", major(status.st_rdev), minor(status.st_rdev));
}

std::string read_sysfs_attribute(const std::filesystem::path& path) {
  std::string text = read_file(path, 4096).value_or("");
  text.erase(text.find_last_not_of('\n') + 1);
  return text;
}

}  // namespace qfence

#include "blockd/epoch_file.h"

#include <fcntl.h>
#include <zlib.h>

#include "base/os/files.h"
#include "blockd/file_identity.h"

namespace qfence::blockd {
namespace {

constexpr std::size_t kSlotBytes = 512;
constexpr std::size_t kGrowthSlotCount = 1024;
constexpr std::size_t kChecksumBytes = 9;
constexpr std::string_view kFormatName = "qfence-blockd epochs, version 1";

std::string pad_slot(std::string_view text) { return fmt::format("{:{}}\n", text, kSlotBytes - 1); }

std::string encode_slot(const nbd::ExportName& owner) {
  const std::string name = nbd::format_export_name(owner);
  const uLong checksum = ::crc32_z(0, reinterpret_cast<const Bytef*>(name.data()), name.size());
  return pad_slot(fmt::format("{:08x} {}", checksum, name));
}

}  // namespace

Result<OwnerSlots> decode_epoch_file(std::string_view content) {
  if (!content.starts_with(pad_slot(kFormatName)) || content.size() % kSlotBytes != 0) {
    return make_error(ErrorCode::kCorruptData, "the file is truncated or does not start with '{}'",
                      kFormatName);
  }
  OwnerSlots owners;
  for (std::size_t index = 1; index < content.size() / kSlotBytes; ++index) {
    const std::string_view slot = content.substr(index * kSlotBytes, kSlotBytes);
    if (slot.find_first_not_of('\0') == std::string_view::npos) {
      continue;
    }
    const std::string_view padded_name = slot.substr(kChecksumBytes);
    const auto owner = nbd::parse_export_name(padded_name.substr(0, padded_name.find(' ')));
    if (!owner || encode_slot(*owner) != slot) {
      return make_error(ErrorCode::kCorruptData, "the record at offset {} is corrupt",
                        index * kSlotBytes);
    }
    owners.emplace(index, *owner);
  }
  return owners;
}

Result<OwnerSlots> EpochFile::open_file(const std::filesystem::path& path) {
  if (::access(path.c_str(), F_OK) != 0 && errno == ENOENT) {
    QFENCE_RETURN_IF_ERROR(write_file_atomically(path, pad_slot(kFormatName)));
  }
  path_ = path;
  file_.reset(::open(path.c_str(), O_WRONLY | O_CLOEXEC));
  // A killed predecessor may have left owners in the page cache, which now count as durable.
  if (!file_.is_open() || ::fdatasync(file_.get()) != 0) {
    return make_errno_error("open " + path.string());
  }
  const auto content = read_file(path, (kMaxDiskCount + kGrowthSlotCount) * kSlotBytes);
  QFENCE_RETURN_IF_ERROR(content);
  slot_count_ = content->size() / kSlotBytes;
  Result<OwnerSlots> owners = decode_epoch_file(*content);
  if (!owners) {
    return make_error(ErrorCode::kCorruptData,
                      "{}: {}; stop every VM that uses this service, then delete the file",
                      path.string(), owners.error().message);
  }
  return owners;
}

Status EpochFile::store_owners(const OwnerSlots& owners) {
  for (const auto& [slot_index, owner] : owners) {
    for (; slot_count_ <= slot_index; slot_count_ += kGrowthSlotCount) {
      QFENCE_RETURN_IF_ERROR(
          write_at_slot(slot_count_, std::string(kGrowthSlotCount * kSlotBytes, '\0')));
    }
    QFENCE_RETURN_IF_ERROR(write_at_slot(slot_index, encode_slot(owner)));
  }
  if (::fdatasync(file_.get()) != 0) {
    return make_errno_error("synchronize");
  }
  return check_path();
}

Status EpochFile::check_path() const {
  if (!is_file_at_path(file_.get(), path_)) {
    return make_error(ErrorCode::kSystem, "{} was deleted, replaced or hidden by a mount",
                      path_.string());
  }
  return {};
}

Status EpochFile::write_at_slot(std::size_t slot_index, std::string_view bytes) {
  if (::lseek(file_.get(), static_cast<off_t>(slot_index * kSlotBytes), SEEK_SET) < 0) {
    return make_errno_error("seek");
  }
  return write_all(file_.get(), bytes);
}

}  // namespace qfence::blockd

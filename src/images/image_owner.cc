#include "images/image_owner.h"

#include <sstream>

#include "base/os/files.h"

namespace qfence {

std::filesystem::path get_owner_record_path(const std::filesystem::path& image) {
  std::error_code error;
  const std::filesystem::path resolved = std::filesystem::weakly_canonical(image, error);
  const std::filesystem::path& path = error ? image : resolved;
  return path.parent_path() / ".qfence-disks" / ".owners" / path.filename();
}

std::optional<ImageOwner> read_image_owner(const std::filesystem::path& image) {
  constexpr std::size_t kMaxOwnerRecordBytes = 4096;
  std::istringstream text(
      read_file(get_owner_record_path(image), kMaxOwnerRecordBytes).value_or(""));
  std::string vm_name;
  bool is_backing = false;
  if (std::uint64_t epoch = 0; text >> vm_name >> epoch >> is_backing) {
    return ImageOwner{vm_name, Epoch(epoch), is_backing};
  }
  return std::nullopt;
}

Status write_image_owner(const std::filesystem::path& image, const ImageOwner& owner) {
  const std::filesystem::path path = get_owner_record_path(image);
  QFENCE_RETURN_IF_ERROR(create_durable_directory(path.parent_path()));
  return write_file_atomically(
      path, fmt::format("{} {} {:d}\n", owner.vm_name, owner.epoch, owner.is_backing), 0644);
}

}  // namespace qfence

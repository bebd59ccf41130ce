#include "blockd/disk_image.h"

#include <fcntl.h>
#include <sys/uio.h>

#include "base/os/files.h"
#include "blockd/file_identity.h"
#include "formats/nbd/protocol.h"

namespace qfence::blockd {

Result<std::shared_ptr<DiskImage>> DiskImage::open_image(const std::filesystem::path& path,
                                                         std::uint64_t default_size) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  const off_t size = file.is_open() ? ::lseek(file.get(), 0, SEEK_END) : -1;
  if (size < 0 || (size == 0 && ::ftruncate(file.get(), static_cast<off_t>(default_size)) != 0)) {
    return make_errno_error("open " + path.filename().string());
  }
  auto image = std::make_shared<DiskImage>();
  image->path_ = path;
  image->file_ = std::move(file);
  image->size_ = size == 0 ? default_size : size;
  return image;
}

bool DiskImage::detect_replacement() {
  if (!is_file_at_path(file_.get(), path_)) {
    is_replaced_ = true;
  }
  return is_replaced_;
}

bool DiskImage::read_cached_range(std::uint64_t offset, std::span<char> buffer) const {
  const iovec segment{buffer.data(), buffer.size()};
  return std::cmp_equal(::preadv2(file_.get(), &segment, 1, static_cast<off_t>(offset), RWF_NOWAIT),
                        buffer.size());
}

Status DiskImage::read_range(std::uint64_t offset, std::span<char> buffer) const {
  const ssize_t byte_count =
      ::pread(file_.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset));
  if (std::cmp_not_equal(byte_count, buffer.size())) {
    return make_error(ErrorCode::kSystem, "cannot read {} bytes at offset {}", buffer.size(),
                      offset);
  }
  return {};
}

std::uint32_t DiskImage::write_range(std::uint64_t offset, std::string_view data) const {
  if (is_replaced_) {
    return nbd::kErrorIo;
  }
  const ssize_t byte_count =
      ::pwrite(file_.get(), data.data(), data.size(), static_cast<off_t>(offset));
  if (std::cmp_equal(byte_count, data.size())) {
    return nbd::kSuccess;
  }
  const bool is_full = byte_count >= 0 || errno == ENOSPC || errno == EDQUOT || errno == EFBIG;
  return is_full ? nbd::kErrorNoSpace : nbd::kErrorIo;
}

Status DiskImage::flush_data() const {
  if (::fdatasync(file_.get()) != 0) {
    return make_errno_error("synchronize the image");
  }
  return {};
}

}  // namespace qfence::blockd

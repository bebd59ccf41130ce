#include "storage_helper/kernel/scsi/block_device.h"

#include <fcntl.h>

#include <boost/align/aligned_allocator.hpp>
#include <utility>
#include <vector>

#include "base/os/file_descriptor.h"
#include "base/os/files.h"

namespace qfence {
namespace {

using AlignedBuffer = std::vector<char, boost::alignment::aligned_allocator<char, kBlockBytes>>;

class KernelBlockDevice final : public BlockDevice {
 public:
  explicit KernelBlockDevice(FileDescriptor file) : file_(std::move(file)) {}

  Result<std::string> read_bytes(std::uint64_t offset, std::size_t size) override {
    AlignedBuffer buffer(size);
    QFENCE_RETURN_IF_ERROR(
        check_transfer("read", offset, size,
                       ::pread(file_.get(), buffer.data(), size, static_cast<off_t>(offset))));
    return std::string(buffer.data(), size);
  }

  Status write_block(std::uint64_t offset, const std::string& block) override {
    const AlignedBuffer buffer(block.begin(), block.end());
    return check_transfer(
        "write", offset, buffer.size(),
        ::pwrite(file_.get(), buffer.data(), buffer.size(), static_cast<off_t>(offset)));
  }

 private:
  static Status check_transfer(const char* verb, std::uint64_t offset, std::size_t size,
                               ssize_t result) {
    if (std::cmp_equal(result, size)) {
      return {};
    }
    errno = result < 0 ? errno : ENOSPC;
    return make_errno_error(fmt::format("{} {} bytes at offset {}", verb, size, offset));
  }

  FileDescriptor file_;
};

}  // namespace

Result<std::unique_ptr<BlockDevice>> open_block_device(const std::filesystem::path& path,
                                                       int flags) {
  FileDescriptor file(::open(path.c_str(), flags | O_DIRECT | O_DSYNC | O_CLOEXEC));
  if (!file.is_open()) {
    return make_errno_error("open " + path.string());
  }
  return std::make_unique<KernelBlockDevice>(std::move(file));
}

}  // namespace qfence

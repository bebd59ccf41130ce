#include "base/os/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <cerrno>
#include <system_error>

#include "base/os/file_descriptor.h"

namespace qfence {

tl::unexpected<Error> make_errno_error(std::string_view operation) {
  const int error_number = errno;
  return make_error(error_number == ENOENT ? ErrorCode::kNotFound : ErrorCode::kSystem,
                    "cannot {}: {}", operation, std::generic_category().message(error_number));
}

Result<std::string> read_file(const std::filesystem::path& path, std::size_t max_bytes) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open()) {
    return make_errno_error("open " + path.string());
  }
  std::string content;
  std::array<char, 65536> buffer;
  while (const ssize_t byte_count =
             TEMP_FAILURE_RETRY(::read(file.get(), buffer.data(), buffer.size()))) {
    if (byte_count < 0) {
      return make_errno_error("read " + path.string());
    }
    content.append(buffer.data(), byte_count);
    if (content.size() > max_bytes) {
      return make_error(ErrorCode::kTooLarge, "{} exceeds the limit of {} bytes", path.string(),
                        max_bytes);
    }
  }
  return content;
}

Status write_all(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t byte_count = TEMP_FAILURE_RETRY(::write(descriptor, bytes.data(), bytes.size()));
    if (byte_count < 0) {
      return make_errno_error("write");
    }
    bytes.remove_prefix(byte_count);
  }
  return {};
}

Status synchronize_path(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file.is_open() || ::fsync(file.get()) != 0) {
    return make_errno_error("synchronize " + path.string());
  }
  return {};
}

Status create_durable_directory(const std::filesystem::path& path) {
  if (path.empty() || ::access(path.c_str(), F_OK) == 0) {
    return {};
  }
  const std::filesystem::path parent_path = std::filesystem::absolute(path).parent_path();
  QFENCE_RETURN_IF_ERROR(create_durable_directory(parent_path));
  const FileDescriptor parent(::open(parent_path.c_str(), O_RDONLY | O_CLOEXEC));
  if ((::mkdir(path.c_str(), 0755) != 0 && errno != EEXIST) || ::fsync(parent.get()) != 0) {
    return make_errno_error("create " + path.string());
  }
  return {};
}

Status write_file_atomically(const std::filesystem::path& path, std::string_view content,
                             mode_t mode) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) {
    return make_errno_error("create " + path.string());
  }
  if (::fchmod(file.get(), mode) != 0 || !write_all(file.get(), content) ||
      ::fsync(file.get()) != 0 || ::rename(temporary_path.c_str(), path.c_str()) != 0) {
    auto error = make_errno_error("write " + path.string());
    ::unlink(temporary_path.c_str());
    return error;
  }
  return synchronize_path(std::filesystem::absolute(path).parent_path());
}

}  // namespace qfence

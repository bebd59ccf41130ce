#include "images/qcow2_header.h"

#include <fcntl.h>

#include <array>

#include "base/os/files.h"
#include "images/image_access.h"

namespace qfence {
namespace {

constexpr std::string_view kQcow2Magic = "QFI\xfb";
constexpr std::uint64_t kBackingFormatExtension = 0xe2792aca;
constexpr std::uint64_t kDataFileExtension = 0x44415441;
constexpr std::size_t kVersion2HeaderBytes = 72;

std::string_view get_range(std::string_view bytes, std::uint64_t offset, std::uint64_t size) {
  return bytes.substr(std::min<std::uint64_t>(offset, bytes.size()), size);
}

std::uint64_t get_big_endian(std::string_view bytes, std::uint64_t offset, std::size_t size) {
  std::uint64_t value = 0;
  for (const char byte : get_range(bytes, offset, size)) {
    value = value << 8U | static_cast<unsigned char>(byte);
  }
  return value;
}

Qcow2Header parse_header(std::string_view bytes) {
  Qcow2Header header;
  const std::uint64_t backing_offset = get_big_endian(bytes, 8, 8);
  if (backing_offset != 0) {
    header.backing_file = get_range(bytes, backing_offset, get_big_endian(bytes, 16, 4));
    bytes = bytes.substr(0, backing_offset);  // The extensions end there.
  }
  std::uint64_t offset =
      get_big_endian(bytes, 4, 4) >= 3 ? get_big_endian(bytes, 100, 4) : kVersion2HeaderBytes;
  while (const std::uint64_t type = get_big_endian(bytes, offset, 4)) {
    const std::uint64_t size = get_big_endian(bytes, offset + 4, 4);
    if (type == kBackingFormatExtension || type == kDataFileExtension) {
      (type == kDataFileExtension ? header.data_file : header.backing_format) =
          get_range(bytes, offset + 8, size);
    }
    offset += 8 + (size + 7) / 8 * 8;
  }
  return header;
}

}  // namespace

Result<Qcow2Header> read_qcow2_header(const std::filesystem::path& image) {
  // QEMU writes the names directly behind the extensions, which have under 2 KiB.
  alignas(4096) std::array<char, 8192> buffer{};
  const FileDescriptor file = open_image(image, O_RDONLY | O_NONBLOCK);
  if (file.is_open()) {
    ::fcntl(file.get(), F_SETFL, O_DIRECT);  // Another host may have changed a block device.
  }
  const ssize_t size = file.is_open() ? ::pread(file.get(), buffer.data(), buffer.size(), 0) : -1;
  if (size < 0 && errno != ENOENT && errno != ENOTDIR && errno != ENAMETOOLONG && errno != EACCES) {
    return make_errno_error("read " + image.string());
  }
  const std::string_view bytes(buffer.data(), std::max<ssize_t>(size, 0));
  return bytes.starts_with(kQcow2Magic) ? parse_header(bytes) : Qcow2Header();
}

}  // namespace qfence

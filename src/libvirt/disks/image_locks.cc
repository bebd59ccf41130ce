#include "libvirt/disks/image_locks.h"

#include <fcntl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <map>
#include <pugixml.hpp>
#include <ranges>
#include <thread>

#include "base/os/clock.h"
#include "formats/domain_xml/disk_elements.h"
#include "images/image_access.h"

namespace qfence {
namespace {

// QEMU locks bytes from 100 for the permissions that it holds, and from 200 for those it refuses.
constexpr off_t kQemuLockOffset = 100;
constexpr off_t kQemuWriteLockOffset = 101;
constexpr off_t kQemuLockLength = 200;
constexpr off_t kAnnouncementOffset = off_t{1} << 40;
// The locks of a dead host last until the server's lease ends; the start is then retried.
constexpr Duration kEvictionTimeout = 1500ms;
constexpr std::string_view kTransientInfix = ".TRANSIENT-";
constexpr Duration kEvictionPollInterval = 25ms;

// A length of 0 extends to the end.
bool is_range_locked(const FileDescriptor& file, off_t offset, off_t length) {
  struct flock lock{.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = offset, .l_len = length};
  return ::fcntl(file.get(), F_OFD_GETLK, &lock) == 0 && lock.l_type != F_UNLCK;
}

off_t get_announcement_offset(Epoch epoch) {
  return kAnnouncementOffset + static_cast<off_t>(epoch.get_value());
}

// Returns 0 or errno.
int read_first_block(const FileDescriptor& file) {
  alignas(4096) std::array<char, 4096> block{};
  return ::pread(file.get(), block.data(), block.size(), 0) >= 0 ? 0 : errno;
}

}  // namespace

std::vector<std::string> list_image_files(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  std::vector<std::string> paths;
  for (const pugi::xpath_node& match : document.select_nodes(
           "/domain/devices/disk[not(readonly or shareable or transient)]/source/@file | "
           "/domain/os/nvram/source/@file | /domain/os/nvram/text()")) {
    paths.emplace_back(match.attribute() ? match.attribute().value() : match.node().value());
  }
  for (std::string& path : list_transient_overlays(xml)) {
    paths.push_back(std::move(path));
  }
  return paths;
}

std::vector<std::string> list_transient_overlays(const std::string& xml) {
  const pugi::xml_document document = parse_xml(xml);
  const std::string suffix =
      std::string(kTransientInfix) + document.child("domain").child_value("name");
  std::vector<std::string> paths;
  for (const pugi::xpath_node& match :
       document.select_nodes("/domain/devices/disk[transient]/source/@file")) {
    // A running domain has the overlay as its source.
    const std::string path = match.attribute().value();
    paths.push_back(path.ends_with(suffix) ? path : path + suffix);
  }
  return paths;
}

Result<std::vector<FileDescriptor>> evict_predecessor(const std::string& xml, Epoch epoch) {
  const auto is_free = std::not_fn(has_qemu_lock);
  std::map<std::string, FileDescriptor> images;
  for (const std::string& path : list_image_files(xml)) {
    // Opening it for writing recalls a delegation, under which its holder would not ask the server.
    if (const FileDescriptor& image = images[path] = open_image(path, O_RDWR); !is_free(image)) {
      struct flock lock{.l_type = F_RDLCK,
                        .l_whence = SEEK_SET,
                        .l_start = get_announcement_offset(epoch),
                        .l_len = 1};
      ::fcntl(image.get(), F_OFD_SETLK, &lock);
    }
  }
  const MonotonicTime deadline = read_monotonic_time() + kEvictionTimeout;
  while (!std::ranges::all_of(std::views::values(images), is_free) &&
         read_monotonic_time() < deadline) {
    std::this_thread::sleep_for(kEvictionPollInterval);
  }
  std::vector<FileDescriptor> open_images;
  for (auto& [path, image] : images) {
    if (is_range_locked(image, kQemuWriteLockOffset, 1)) {
      return make_error(ErrorCode::kSystem, R"(cannot get the "write" lock on {})", path);
    }
    open_images.push_back(std::move(image));
  }
  return open_images;
}

bool has_qemu_lock(const FileDescriptor& image) {
  return is_range_locked(image, kQemuLockOffset, kQemuLockLength);
}

bool has_successor(const FileDescriptor& image, Epoch epoch) {
  return is_range_locked(image, get_announcement_offset(epoch) + 1, 0);
}

Status check_image_locks(const Process& qemu, const std::vector<int>& descriptors) {
  for (const int descriptor : descriptors) {
    const FileDescriptor copy(
        static_cast<int>(::syscall(SYS_pidfd_getfd, qemu.get_descriptor(), descriptor, 0)));
    std::error_code error;
    const std::string path =
        std::filesystem::read_symlink(fmt::format("/proc/self/fd/{}", copy.get()), error);
    const int read_error = read_first_block(copy);
    if (read_error == ESTALE && path.find(kTransientInfix) != std::string::npos) {
      return make_error(ErrorCode::kConflict, "the previous host's libvirtd has deleted {}", path);
    }
    if (read_error == EIO && read_first_block(open_image(path, O_RDONLY | O_DIRECT)) == 0) {
      return make_error(ErrorCode::kConflict, "the file server has expired QEMU's lock on {}",
                        path);
    }
  }
  return {};
}

}  // namespace qfence

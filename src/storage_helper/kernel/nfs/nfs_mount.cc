#include "storage_helper/kernel/nfs/nfs_mount.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/utsname.h>

#include <fstream>
#include <sstream>

#include "base/os/files.h"
#include "base/os/socket_address.h"

namespace qfence {
namespace {

// QEMU holds a read lock on the first byte while it has the permission to write, and on the second
// while it refuses to share it.
constexpr std::uint64_t kWriteByte = 101;
constexpr std::uint64_t kUnsharedWriteByte = 201;

Result<struct statx> read_mount_status(const std::filesystem::path& path) {
  struct statx status{};
  if (::statx(AT_FDCWD, path.c_str(), 0, STATX_MNT_ID | STATX_INO, &status) != 0) {
    return make_errno_error("access " + path.string());
  }
  return status;
}

// The kernel writes a space in a mount table as "\040".
std::string decode_octal_escapes(std::string text) {
  for (std::size_t index = 0; (index = text.find('\\', index)) != std::string::npos; ++index) {
    const std::string digits = text.substr(index + 1, 3);
    text.replace(index, 4, 1, static_cast<char>(std::strtoul(digits.c_str(), nullptr, 8)));
  }
  return text;
}

std::string read_first_line(const char* path) {
  std::string line;
  std::getline(std::ifstream(path), line);
  return line;
}

bool is_byte_locked(const struct statx& file, std::uint64_t byte) {
  const std::string file_id =
      fmt::format(" {:02x}:{:02x}:{} ", file.stx_dev_major, file.stx_dev_minor, file.stx_ino);
  // Unlike F_OFD_GETLK, this needs no permission on the image, which root_squash would deny.
  std::ifstream locks("/proc/locks");
  for (std::string line; std::getline(locks, line);) {
    std::uint64_t first_byte = 0;
    std::uint64_t last_byte = 0;
    if (const std::size_t index = line.find(file_id);
        index != std::string::npos &&
        std::istringstream(line.substr(index + file_id.size())) >> first_byte >> last_byte &&
        first_byte <= byte && byte <= last_byte) {
      return true;
    }
  }
  return false;
}

}  // namespace

Result<NfsMount> find_nfs_mount(const std::filesystem::path& path) {
  const Result<struct statx> status = read_mount_status(path);
  QFENCE_RETURN_IF_ERROR(status);
  std::ifstream table("/proc/self/mountinfo");
  // "ID PARENT DEVICE ROOT MOUNT_POINT ... - TYPE SOURCE OPTIONS"
  for (std::string line, skipped; std::getline(table, line);) {
    NfsMount mount;
    std::istringstream(line) >> mount.id >> skipped >> skipped >> skipped >> mount.mount_point;
    std::istringstream tail(line.substr(line.find(" - ") + 3));
    tail >> mount.type >> mount.source >> std::ws;
    if (mount.id == status->stx_mnt_id && (mount.type == "nfs" || mount.type == "nfs4")) {
      for (std::string option; std::getline(tail, option, ',');) {
        mount.options.insert(option);
      }
      return mount;
    }
  }
  return make_error(ErrorCode::kSystem, "{} is not on an NFS mount", path.string());
}

std::string get_mount_option(const NfsMount& mount, const std::string& name) {
  const auto option = mount.options.lower_bound(name + "=");
  return option != mount.options.end() && option->starts_with(name + "=")
             ? option->substr(name.size() + 1)
             : "";
}

cluster_pb::NfsServer get_nfs_server(const NfsMount& mount) {
  cluster_pb::NfsServer server;
  if (std::optional<SocketAddress> address = parse_ip_address(get_mount_option(mount, "addr"))) {
    const auto port = parse_unsigned<std::uint16_t>(get_mount_option(mount, "port")).value_or(0);
    address->set_port(port != 0 ? port : kNfsPort);
    server.set_address(format_socket_address(*address));
  }
  const std::string version = get_mount_option(mount, "vers");
  server.set_minor_version(
      version.starts_with("4.") ? parse_unsigned<std::uint32_t>(version.substr(2)).value_or(0) : 0);
  return server;
}

Status check_connection_options(const NfsMount& mount) {
  const auto refuse = [&](const std::string& name, std::string_view expected) {
    return make_error(ErrorCode::kConflict, "{} is mounted with {}={}; expected {}",
                      mount.mount_point, name, get_mount_option(mount, name), expected);
  };
  if (get_nfs_server(mount).minor_version() == 0) {
    return refuse("vers", "4.1 or later");
  }
  if (!get_mount_option(mount, "proto").starts_with("tcp")) {
    return refuse("proto", "tcp");
  }
  if (!get_mount_option(mount, "xprtsec").empty()) {
    return refuse("xprtsec", "none");
  }
  return get_mount_option(mount, "sec") == "sys" ? Status() : refuse("sec", "sys");
}

// The source of a mount names the directory at its mount point, also after a bind mount.
Result<NfsLocation> find_nfs_location(const std::filesystem::path& path) {
  const Result<NfsMount> mount = find_nfs_mount(path);
  QFENCE_RETURN_IF_ERROR(mount);
  QFENCE_RETURN_IF_ERROR(check_connection_options(*mount));
  std::error_code error;
  const std::filesystem::path relative_path =
      std::filesystem::relative(path, decode_octal_escapes(mount->mount_point), error);
  const std::size_t separator_index = mount->source.find(":/");
  if (error || separator_index == std::string::npos) {
    return make_error(ErrorCode::kSystem, "cannot locate {} in {}", path.string(), mount->source);
  }
  const std::filesystem::path root =
      decode_octal_escapes(mount->source.substr(separator_index + 1));
  return NfsLocation{get_nfs_server(*mount), (root / relative_path).lexically_normal()};
}

// See nfs4_init_uniform_client_string() in Linux's fs/nfs/nfs4proc.c.
std::string make_client_owner(const NfsMount& mount, std::string identifier) {
  constexpr std::size_t kMaxIdentifierBytes = 63;
  if (identifier.empty() || identifier == "(null)") {
    identifier = read_first_line("/sys/module/nfs/parameters/nfs4_unique_id");
  }
  utsname system{};
  ::uname(&system);
  return fmt::format("Linux NFSv4.{} {}{}{}", get_nfs_server(mount).minor_version(),
                     identifier.substr(0, kMaxIdentifierBytes), identifier.empty() ? "" : "/",
                     system.nodename);
}

std::string read_host_client_owner(const NfsMount& mount) {
  return make_client_owner(mount, read_first_line("/sys/fs/nfs/net/nfs_client/identifier"));
}

Status check_lock_options(const NfsMount& mount) {
  const auto refuse = [&](std::string_view fault, std::string_view resolution) {
    return make_error(ErrorCode::kConflict, "{} {}; {}, or set fencing=false", mount.mount_point,
                      fault, resolution);
  };
  if (mount.type != "nfs4") {
    return refuse("is not NFSv4, so a dead host's locks stay", "mount it with vers=4.2");
  }
  if (!mount.options.contains("local_lock=none") && !mount.options.contains("local_lock=flock")) {
    return refuse("keeps its locks on this host", "mount it with local_lock=none");
  }
  if (read_file("/sys/module/nfs/parameters/recover_lost_locks", 16).value_or("") != "N\n") {
    return refuse("would regain a lost lock and write again", "set nfs.recover_lost_locks=0");
  }
  return {};
}

std::uint32_t read_server_lease_ms(const NfsMount& mount) {
  constexpr std::string_view kField = "lease_time=";
  const std::string heading = fmt::format(" mounted on {} with fstype nfs4", mount.mount_point);
  std::ifstream statistics("/proc/self/mountstats");
  bool is_in_section = false;
  for (std::string line; std::getline(statistics, line);) {
    if (line.starts_with("device ")) {
      is_in_section = line.find(heading) != std::string::npos;
    } else if (const std::size_t index = line.find(kField);
               is_in_section && index != std::string::npos) {
      return 1000 * std::strtoul(&line[index + kField.size()], nullptr, 10);
    }
  }
  return 0;
}

Status check_image_locks(const NfsMount& mount, const std::vector<std::string>& images,
                         const std::string& nvram) {
  bool excludes_successor = images.empty();
  for (const std::string& image : images) {
    const Result<struct statx> status = read_mount_status(image);
    QFENCE_RETURN_IF_ERROR(status);
    if (status->stx_mnt_id != mount.id) {
      return make_error(ErrorCode::kConflict, "{} is not on the mount {}", image,
                        mount.mount_point);
    }
    const bool is_exclusive = is_byte_locked(*status, kUnsharedWriteByte);
    if (!is_exclusive && !is_byte_locked(*status, kWriteByte)) {
      return make_error(ErrorCode::kConflict, "QEMU holds no lock on {}", image);
    }
    excludes_successor |= is_exclusive || images == std::vector{nvram};
  }
  return excludes_successor ? Status()
                            : make_error(ErrorCode::kConflict,
                                         "QEMU's lock on {} admits other writers", images.front());
}

}  // namespace qfence

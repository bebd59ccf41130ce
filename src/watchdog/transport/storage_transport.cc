#include "watchdog/transport/storage_transport.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <sstream>

#include "base/os/file_descriptor.h"
#include "base/os/files.h"

namespace qfence {
namespace {

namespace fs = std::filesystem;

std::string read_kernel_file(const fs::path& path) {
  return read_file(path, std::size_t{16} << 20).value_or("");
}

std::vector<fs::path> list_directory(const fs::path& path) {
  std::error_code error;
  std::vector<fs::path> entries;
  for (fs::directory_iterator entry(path, error); entry != fs::directory_iterator();
       entry.increment(error)) {
    entries.push_back(entry->path());
  }
  return entries;
}

// `parent` is a controller or, with native multipath, a subsystem that links to its controllers.
bool is_nvme_over_tcp(const fs::path& parent) {
  std::set<std::string> transports{read_kernel_file(parent / "transport")};
  for (const fs::path& entry : list_directory(parent)) {
    if (entry.filename().native().starts_with("nvme")) {
      transports.insert(read_kernel_file(entry / "transport"));
    }
  }
  transports.erase("");
  return transports == std::set<std::string>{"tcp\n"};
}

// `link` is a block device's entry in sysfs.
bool is_tcp_block_device(const fs::path& link) {
  std::error_code error;
  fs::path device = fs::canonical(link, error);
  if (fs::exists(device / "partition", error)) {
    device = device.parent_path();
  }
  if (const auto slaves = list_directory(device / "slaves"); !slaves.empty()) {
    return std::ranges::all_of(slaves, is_tcp_block_device);
  }
  if (device.filename().native().starts_with("rbd") || is_nvme_over_tcp(device / "device")) {
    return true;
  }
  for (; device.has_relative_path(); device = device.parent_path()) {
    if (device.filename().native().starts_with("host")) {
      return read_kernel_file(device / "scsi_host" / device.filename() / "proc_name") ==
             "iscsi_tcp\n";
    }
  }
  return false;
}

StoragePath classify_device(const fs::path& root, const fs::path& link, const std::string& target) {
  struct stat status{};
  if (::stat(link.c_str(), &status) != 0) {
    return StoragePath::kUnfiltered;
  }
  if (S_ISBLK(status.st_mode)) {
    const std::string number = fmt::format("{}:{}", major(status.st_rdev), minor(status.st_rdev));
    return is_tcp_block_device(root / "sys/dev/block" / number) ? StoragePath::kKernelTcp
                                                                : StoragePath::kUnfiltered;
  }
  const bool is_storage =
      std::ranges::any_of(std::array{"/dev/sg", "/dev/bsg/", "/dev/nvme", "/dev/ng",
                                     "/dev/vhost-scsi", "/dev/vhost-vdpa", "/dev/infiniband/"},
                          [&](const char* prefix) {
                            return target.starts_with(prefix) && !target.starts_with("/dev/sgx");
                          });
  return is_storage ? StoragePath::kUnfiltered : StoragePath::kProcessTcp;
}

// Returns the path of each mount id. A local file system needs no filter, like QEMU's sockets.
std::map<int, StoragePath> classify_mounts(const std::string& mount_table) {
  const std::set<std::string> local_types{"btrfs",     "devtmpfs", "ext2", "ext3",   "ext4",
                                          "hugetlbfs", "overlay",  "proc", "rootfs", "sysfs",
                                          "tmpfs",     "xfs",      "zfs"};
  std::map<int, StoragePath> paths;
  std::istringstream lines(mount_table);
  for (std::string line; std::getline(lines, line);) {
    std::string type;
    std::string source;
    std::string options;
    std::istringstream(line.substr(line.find(" - ") + 3)) >> type >> source >> options;
    const auto has_option = [&](const char* prefix) {
      return options.find(prefix) != std::string::npos;
    };
    StoragePath& path = paths[std::atoi(line.c_str())];
    if (local_types.contains(type)) {
      path = StoragePath::kProcessTcp;
    } else if ((type == "nfs" || type == "nfs4") && has_option(",proto=tcp")) {
      // With a block layout, pNFS writes to the logical unit itself.
      const bool has_block_layouts = ::access("/sys/module/blocklayoutdriver", F_OK) == 0;
      path = has_block_layouts ? StoragePath::kUnfiltered : StoragePath::kNfs;
    } else if (type == "ceph" || ((type == "cifs" || type == "smb3") && !has_option(",rdma"))) {
      path = StoragePath::kFileTcp;
    }
  }
  return paths;
}

int parse_descriptor_field(const std::string& info, const std::string& name, int base) {
  const std::size_t position = info.find("\n" + name + ":");
  return position == std::string::npos
             ? -1
             : static_cast<int>(std::strtol(&info[position + name.size() + 2], nullptr, base));
}

}  // namespace

StoragePath classify_file(const fs::path& path) {
  FileDescriptor file(::open(path.c_str(), O_PATH | O_CLOEXEC));
  if (!file.is_open() && errno == ENOENT && !path.native().starts_with("/dev/")) {
    file.reset(::open(path.parent_path().c_str(), O_PATH | O_CLOEXEC));
  }
  const fs::path link = fmt::format("/proc/self/fd/{}", file.get());
  std::error_code error;
  if (const std::string target = fs::read_symlink(link, error); target.starts_with("/dev/")) {
    return classify_device("/", link, target);
  }
  const std::string info = read_kernel_file(fmt::format("/proc/self/fdinfo/{}", file.get()));
  std::map<int, StoragePath> mounts = classify_mounts(read_kernel_file("/proc/self/mountinfo"));
  return mounts[parse_descriptor_field(info, "mnt_id", 10)];
}

std::optional<StorageTransport> inspect_storage_transport(pid_t pid, const fs::path& root) {
  const fs::path process = root / "proc" / std::to_string(pid);
  // libvirtd opens some files for QEMU, outside QEMU's mount namespace.
  std::map<int, StoragePath> mounts = classify_mounts(
      read_kernel_file(process / "mountinfo") + read_kernel_file(root / "proc/self/mountinfo"));
  const std::vector<fs::path> links = list_directory(process / "fd");
  StorageTransport transport;
  for (const fs::path& link : links) {
    std::error_code error;
    const std::string target = fs::read_symlink(link, error);
    if (!target.starts_with('/') || target.starts_with("/memfd:")) {
      continue;
    }
    // The fdinfo of a tap device waits for the kernel's network lock, which an adapter's reset
    // can hold for seconds. The mode of `link` also shows whether the descriptor is writable.
    if (target.starts_with("/dev/")) {
      if ((fs::symlink_status(link, error).permissions() & fs::perms::owner_write) !=
          fs::perms::none) {
        transport.path = combine_storage_paths(transport.path, classify_device(root, link, target));
      }
      continue;
    }
    const std::string info = read_kernel_file(process / "fdinfo" / link.filename());
    if ((parse_descriptor_field(info, "flags", 8) & O_ACCMODE) == O_RDONLY) {
      continue;
    }
    const StoragePath path = mounts[parse_descriptor_field(info, "mnt_id", 10)];
    transport.path = combine_storage_paths(transport.path, path);
    if (path != StoragePath::kProcessTcp && info.find("\nlock:") != std::string::npos) {
      transport.locked_descriptors.push_back(std::atoi(link.filename().c_str()));
    }
  }
  // An exit removes all descriptors at once, and may have done so during the loop.
  std::error_code error;
  if (links.empty() || fs::is_empty(process / "fd", error) || error) {
    return std::nullopt;
  }
  return transport;
}

}  // namespace qfence

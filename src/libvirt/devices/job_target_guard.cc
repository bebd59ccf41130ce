#include "libvirt/devices/job_target_guard.h"

#include <fcntl.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <map>

#include "formats/domain_xml/disk_elements.h"
#include "libvirt/disks/image_access.h"
#include "libvirt/disks/image_locks.h"

namespace qfence {
namespace {

struct OpenFile {
  int descriptor = -1;
  bool is_writable = false;
};
using OpenFiles = std::map<std::string, OpenFile>;  // By canonical path.

// Reading these links does not reach their file systems.
OpenFiles list_open_files(const Process& process) {
  using std::filesystem::perms;
  OpenFiles files;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", process.get_pid()),
                                                 error);
       entry != end(entry); entry.increment(error)) {
    if (const auto path = std::filesystem::read_symlink(*entry, error); path.is_absolute()) {
      OpenFile& file = files[path];
      file.descriptor = std::atoi(entry->path().filename().c_str());
      file.is_writable |=
          (entry->symlink_status(error).permissions() & perms::owner_write) != perms::none;
    }
  }
  return files;
}

// libvirt changes an image's owner for a job, but not its mode.
bool is_read_only_file(const Process& qemu, const std::string& path, mode_t mode) {
  struct statvfs mount{};
  struct stat process{};
  return (::statvfs(path.c_str(), &mount) == 0 && (mount.f_flag & ST_RDONLY) != 0) ||
         ((mode & (S_IWUSR | S_IWGRP | S_IWOTH)) == 0 &&
          ::stat(fmt::format("/proc/{}", qemu.get_pid()).c_str(), &process) == 0 &&
          process.st_uid != 0);
}

// libvirt has just created an empty file, and QEMU itself refuses a job on a file that is
// read-only, or that another process has locked.
bool is_protected_image(const Process& qemu, const WritableDisk& image) {
  if (!image.is_path()) {
    return false;
  }
  const std::optional<struct stat> status = find_file_status(image.identity).value_or(std::nullopt);
  if (!status || !S_ISREG(status->st_mode) || status->st_size == 0) {
    return status && !S_ISBLK(status->st_mode);
  }
  if (is_read_only_file(qemu, image.identity, status->st_mode)) {
    return true;
  }
  // Only QEMU's own descriptor does not report the locks that QEMU holds.
  std::error_code error;
  const FileDescriptor own_file = qemu.copy_descriptor(
      list_open_files(qemu)[std::filesystem::canonical(image.identity, error)].descriptor);
  return own_file.is_open() ? has_qemu_lock(own_file)
                            : has_qemu_lock(open_image(image.identity, O_RDONLY));
}

Status check_unprotected_targets(const SupervisedDomain& domain, std::vector<JobTarget> targets,
                                 std::atomic<bool>& is_conflict_suspected) {
  std::erase_if(targets, [&](const JobTarget& target) {
    return is_protected_image(domain.get_qemu(), target.image);
  });
  if (targets.empty()) {
    return {};
  }
  const LibvirtDriverOptions& options = domain.get_options();
  const auto check_listed_disks = [&] {
    return read_listed_disks(options).and_then([&](const std::vector<ActiveDisk>& disks) {
      return check_job_targets(targets, disks, make_image_resolver(options));
    });
  };
  Status status = check_listed_disks();
  if (status || status.error().code != ErrorCode::kConflict) {
    return {};
  }
  is_conflict_suspected = true;
  // The other VM may have been removed just before.
  return refresh_disk_list(options) ? check_listed_disks() : status;
}

}  // namespace

MonotonicTime JobTargetGuard::update(std::uint64_t write_count, MonotonicTime now) {
  if (const std::optional<Status> result = check_.take_result();
      result && std::exchange(is_checking_, false) && !*result &&
      result->error().code == ErrorCode::kConflict) {
    exit_with_line("error a block job would have overwritten another VM's disk: " +
                   result->error().message);
  }
  const DomainStatus& status = domain_.get_status();
  if (std::exchange(write_count_, write_count) != write_count) {
    const OpenFiles files = list_open_files(domain_.get_qemu());
    std::erase_if(known_paths_, [&](const std::string& path) { return !files.contains(path); });
  }
  if (const bool is_new = std::exchange(job_name_, status.new_job) != status.new_job;
      is_new && !job_name_.empty()) {
    add_opened_targets();
  } else if (const std::size_t hash = std::hash<std::string>()(status.live_xml);
             job_name_.empty() && std::exchange(live_xml_hash_, hash) != hash) {
    for (const auto& [path, file] : list_open_files(domain_.get_qemu())) {
      known_paths_.insert(path);
    }
    add_network_targets();
  }
  if (!unchecked_targets_.empty() && !check_.is_pending()) {
    begin_check(now);
  }
  is_checking_ &= now < deadline_ || is_conflict_suspected_;
  return is_checking_ && now < deadline_ ? deadline_ : MonotonicTime::max();
}

void JobTargetGuard::add_opened_targets() {
  if (const std::string& base = domain_.get_status().new_job_base; !base.empty()) {
    unchecked_targets_.push_back({{base}, true});
  }
  if (known_paths_.empty()) {
    return;  // After an adoption, the first status can already have a job.
  }
  OpenFiles files = list_open_files(domain_.get_qemu());
  std::erase_if(files, [&](const auto& entry) { return !known_paths_.insert(entry.first).second; });
  // QEMU opens a target that can have backing files for writing at once, and a raw one only later.
  const bool has_writable_file =
      std::ranges::any_of(files, [](const auto& entry) { return entry.second.is_writable; });
  for (const auto& [path, file] : files) {
    const bool is_backing = has_writable_file && !file.is_writable;
    unchecked_targets_.push_back(
        {{path, is_backing, is_backing ? ImageRole::kBacking : ImageRole::kAuxiliary}});
  }
}

void JobTargetGuard::add_network_targets() {
  const std::set<WritableDisk> previous_targets = std::exchange(network_targets_, {});
  const pugi::xml_document document = parse_xml(domain_.get_status().live_xml);
  document.child("domain").remove_child("os");  // The UEFI variables have the same role.
  for (const WritableDisk& image :
       list_disk_images(format_node(document.child("domain")), domain_.get_options().name, false)) {
    if (image.role == ImageRole::kAuxiliary && !image.is_secondary && !image.is_resolvable()) {
      network_targets_.insert(image);
      if (!previous_targets.contains(image)) {
        unchecked_targets_.push_back({image});
      }
    }
  }
}

void JobTargetGuard::begin_check(MonotonicTime now) {
  is_checking_ = true;
  is_conflict_suspected_ = false;
  // Only a target's own storage can hang for longer. AliasMonitor then still pauses the guest.
  deadline_ = now + 3 * kJobTargetTimeout;
  check_.start([this, targets = std::exchange(unchecked_targets_, {})] {
    return check_unprotected_targets(domain_, targets, is_conflict_suspected_);
  });
}

}  // namespace qfence

#include "libvirt/job_target_guard.h"

#include <fcntl.h>

#include <algorithm>

#include "libvirt/alias_checker.h"
#include "libvirt/image_access.h"
#include "libvirt/image_locks.h"

namespace qfence {
namespace {

// Reading these links does not reach their file systems.
std::set<std::string> list_open_paths(pid_t pid) {
  std::set<std::string> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(fmt::format("/proc/{}/fd", pid), error);
       entry != end(entry); entry.increment(error)) {
    if (const auto path = std::filesystem::read_symlink(*entry, error); path.is_absolute()) {
      paths.insert(path);
    }
  }
  return paths;
}

// libvirt has just created an empty file, and QEMU itself refuses a job on a locked one.
bool is_unprotected_image(const WritableDisk& image) {
  const std::optional<struct stat> status = find_file_status(image.identity).value_or(std::nullopt);
  return status &&
         (S_ISBLK(status->st_mode) || (S_ISREG(status->st_mode) && status->st_size != 0 &&
                                       !has_qemu_lock(open_image(image.identity, O_RDONLY))));
}

Status check_job_targets(const LibvirtDriverOptions& options, std::vector<WritableDisk> images,
                         std::atomic<bool>& is_conflict_suspected) {
  std::erase_if(images, std::not_fn(is_unprotected_image));
  if (images.empty()) {
    return {};
  }
  Status status = check_against_listed_disks(options, images);
  if (status || status.error().code != ErrorCode::kConflict) {
    return {};
  }
  is_conflict_suspected = true;
  // The other VM may have stopped just before.
  return refresh_disk_list(options) ? check_against_listed_disks(options, images) : status;
}

}  // namespace

MonotonicTime JobTargetGuard::update(MonotonicTime now) {
  if (const std::optional<Status> result = check_.take_result();
      result && std::exchange(is_checking_, false) && !*result &&
      result->error().code == ErrorCode::kConflict) {
    exit_with_line("error a block job would have overwritten another VM's disk: " +
                   result->error().message);
  }
  const DomainStatus& status = domain_.get_status();
  if (const bool is_new = std::exchange(job_name_, status.new_job) != status.new_job;
      is_new && !job_name_.empty() && !check_.is_pending()) {
    begin_check(now);
  } else if (const std::size_t hash = std::hash<std::string>()(status.live_xml);
             job_name_.empty() && std::exchange(live_xml_hash_, hash) != hash) {
    open_paths_ = list_open_paths(domain_.get_qemu().get_pid());
  }
  is_checking_ &= now < deadline_ || is_conflict_suspected_;
  return is_checking_ && now < deadline_ ? deadline_ : MonotonicTime::max();
}

void JobTargetGuard::begin_check(MonotonicTime now) {
  constexpr Duration kTargetCheckTimeout = 1s;  // AliasMonitor then still pauses the guest.
  std::vector<WritableDisk> images;
  if (const std::string& base = domain_.get_status().new_job_base; !base.empty()) {
    images.push_back({base, true});
  }
  // After an adoption, the first status can already have a job.
  for (const std::string& path : list_open_paths(domain_.get_qemu().get_pid())) {
    if (!open_paths_.empty() && !open_paths_.contains(path)) {
      images.push_back({path, true, ImageRole::kBacking});  // It may be the target's backing file.
    }
  }
  is_checking_ = true;
  is_conflict_suspected_ = false;
  deadline_ = now + kTargetCheckTimeout;
  check_.start([this, images] {
    return check_job_targets(domain_.get_options(), images, is_conflict_suspected_);
  });
}

}  // namespace qfence

#include "libvirt/supervisor/file_owner_restorer.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "base/os/files.h"
#include "formats/domain_xml/writable_disks.h"
#include "images/image_access.h"
#include "libvirt/disks/image_locks.h"
#include "libvirt/supervisor/cached_value.h"

namespace qfence {
namespace {

// Returns each path with the mode of access() that QEMU needs.
std::map<std::string, int> list_required_access(const std::string& live_xml) {
  std::map<std::string, int> modes;
  for (const WritableDisk& image : list_disk_images(live_xml, "", false)) {
    if (image.is_path() && image.role == ImageRole::kBacking) {
      modes[image.identity] = R_OK;  // It may have been the predecessor's top image.
    }
  }
  for (const std::string& path : list_image_files(live_xml)) {
    modes[path] = W_OK;
  }
  return modes;
}

// `field` is "Uid:" or "Gid:". Returns root's id if the process has exited.
unsigned int read_process_id(const Process& process, std::string_view field) {
  std::ifstream status(fmt::format("/proc/{}/status", process.get_pid()));
  std::string word;
  while (status >> word && word != field) {
  }
  unsigned int id = 0;
  status >> id;
  return id;
}

class FileOwnerRestorer : public SupervisorModule {
 public:
  explicit FileOwnerRestorer(SupervisedDomain& domain) : domain_(domain) {}

  MonotonicTime update(MonotonicTime now) override {
    constexpr Duration kOwnerCheckInterval = 10s;
    const DomainStatus& status = domain_.get_status();
    if (const std::optional<Status> result = check_.take_result()) {
      domain_.set_problem("owner", *result ? "" : result->error().message);
    }
    if (!std::exchange(has_io_error_, status.reason == "ioerror") && has_io_error_) {
      check_time_ = now;
    }
    // A frozen guest may have a successor.
    if (check_.is_pending() || !domain_.has_run() || domain_.is_held()) {
      return MonotonicTime::max();
    }
    if (required_access_.get_value(status.live_xml, list_required_access).empty()) {
      check_time_ = MonotonicTime::max();
      return check_time_;
    }
    if (now >= check_time_) {
      check_.start([&qemu = domain_.get_qemu(), xml = status.live_xml] {
        return restore_image_owners(xml, read_process_id(qemu, "Uid:"),
                                    read_process_id(qemu, "Gid:"));
      });
      check_time_ = MonotonicTime::max();
    }
    check_time_ = std::min(check_time_, now + kOwnerCheckInterval);
    return check_time_;
  }

 private:
  SupervisedDomain& domain_;
  CachedValue<std::map<std::string, int>> required_access_;
  bool has_io_error_ = false;
  MonotonicTime check_time_ = MonotonicTime::max();
  LibvirtCall check_;
};

}  // namespace

Status restore_image_owners(const std::string& live_xml, uid_t user, gid_t group) {
  for (const auto& entry : list_required_access(live_xml)) {
    const char* const path = entry.first.c_str();
    const auto has_access = [&] {
      return user == 0 || ::faccessat(AT_FDCWD, path, entry.second, AT_EACCESS) == 0 ||
             errno != EACCES;
    };
    // An NFS client caches the owner for up to a minute.
    if (struct statx status{};
        ::statx(AT_FDCWD, path, AT_STATX_FORCE_SYNC, STATX_TYPE | STATX_UID, &status) == 0 &&
        S_ISREG(status.stx_mode) && status.stx_uid == 0 && !call_as_user(user, group, has_access) &&
        ::chown(path, user, group) != 0) {
      return make_errno_error(fmt::format("return {} from root to QEMU's user {}", path, user));
    }
  }
  return {};
}

std::unique_ptr<SupervisorModule> make_file_owner_restorer(SupervisedDomain& domain) {
  return std::make_unique<FileOwnerRestorer>(domain);
}

}  // namespace qfence

#include "libvirt/devices/status_gate.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "base/os/files.h"

namespace qfence {
namespace {

constexpr Duration kWriterPollInterval = 200ms;
// Applies if nobody held the lock on driver.pid as the write began: libvirtd had just died.
constexpr Duration kUnknownWriterTimeout = 5s;
constexpr Duration kLongStopTime = 1s;
constexpr Duration kCleanupTimeout = 1s;
constexpr const char* kTemporarySuffix = ".qfence";

bool is_file_at(const FileDescriptor& file, const std::filesystem::path& path) {
  struct stat open_status{};
  struct stat path_status{};
  return ::fstat(file.get(), &open_status) == 0 && ::stat(path.c_str(), &path_status) == 0 &&
         open_status.st_ino == path_status.st_ino;
}

// libvirtd may run as another user, and drops a status that it cannot write. So the file appears
// at `path` only with its final owner. Leaves an existing file in place.
Status create_owned_file(const std::string& path, const struct stat& owner) {
  // The unlink() below wakes each supervisor that waits for the end of a write, also this one.
  if (::access(path.c_str(), F_OK) == 0) {
    return {};
  }
  const std::string temporary_path = path + kTemporarySuffix;
  const FileDescriptor file(
      ::open(temporary_path.c_str(), O_RDONLY | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  const bool exists = file.is_open() && ::fchown(file.get(), owner.st_uid, owner.st_gid) == 0 &&
                      (::link(temporary_path.c_str(), path.c_str()) == 0 || errno == EEXIST);
  Status status = exists ? Status() : make_errno_error("create " + path);
  ::unlink(temporary_path.c_str());
  return status;
}

}  // namespace

StatusGate::StatusGate(SupervisedDomain& domain)
    : domain_(domain),
      path_(domain.get_options().pid_directory / (domain.get_options().name + ".xml.new")) {
  // A killed supervisor can leave this link, whose inode then becomes the status file.
  ::unlink((path_.string() + kTemporarySuffix).c_str());
}

// The kernel raises kWakeupSignal when libvirtd's open() begins to wait.
void StatusGate::admit_write(MonotonicTime now) {
  bool is_cleanup = false;
  if (lease_.is_open() && ::fcntl(lease_.get(), F_GETLEASE) != F_RDLCK) {
    begin_write(now);
  } else if (lease_.is_open() && !is_file_at(lease_, path_)) {
    begin_write(now);
    // libvirtd unlinks path_ once after each write, also after a successful rename().
    is_cleanup = now < std::exchange(cleanup_deadline_, {});
  }
  if (lease_.is_open() || !(domain_.has_run() || domain_.is_resume_due() || write_)) {
    return;
  }
  if (acquire_lease_unless_written(now)) {
    if (!write_ || write_->status_version != read_status_version()) {
      cleanup_deadline_ = now + kCleanupTimeout;
    } else if (!is_cleanup) {
      domain_.count_lost_status();
    }
    write_.reset();
    domain_.reload_status();
  } else if (!write_) {
    begin_write(now);
    write_->status_version.clear();  // This write began before the first lease, and may have ended.
  }
  domain_.set_status_write_pending(write_.has_value());
}

void StatusGate::begin_write(MonotonicTime now) {
  stop_qemu(now);
  ++write_count_;
  write_ = {.start_time = now,
            .writer = find_libvirtd(path_.parent_path()),
            .status_version = read_status_version()};
  lease_ = {};
}

std::string StatusGate::read_status_version() const {
  struct stat status{};
  ::stat((path_.parent_path() / path_.stem()).c_str(), &status);
  return fmt::format("{} {} {}", status.st_ino, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
}

bool StatusGate::is_writer_alive(MonotonicTime now) const {
  return write_ && (write_->writer ? write_->writer == find_libvirtd(path_.parent_path())
                                   : now < write_->start_time + kUnknownWriterTimeout);
}

// Returns false from libvirtd's open() until its rename() or its exit. Any other failure leaves the
// gate open and sets a problem, because no event would end it.
bool StatusGate::acquire_lease_unless_written(MonotonicTime now) {
  struct stat owner{};
  if (::stat((path_.parent_path() / path_.stem()).c_str(), &owner) != 0) {
    return true;  // The domain has ended, so no write follows.
  }
  const Status creation = create_owned_file(path_, owner);
  FileDescriptor file(::open(path_.c_str(), O_RDONLY | O_NOFOLLOW | O_CLOEXEC));
  if (!file.is_open() || ::fcntl(file.get(), F_SETLEASE, F_RDLCK) != 0) {
    if (errno == EAGAIN || (errno == ENOENT && creation)) {
      return false;
    }
    const Status failure = creation ? make_errno_error("lease " + path_.string()) : creation;
    domain_.set_problem("gate",
                        "its disks can change before they are stored: " + failure.error().message);
    return true;
  }
  if (struct stat status{}; ::fstat(file.get(), &status) != 0 ||
                            (status.st_size != 0 && (!write_ || is_writer_alive(now)))) {
    return false;
  }
  lease_ = std::move(file);
  domain_.set_problem("gate", "");
  return true;
}

// A second SIGSTOP could follow the watchdog's SIGCONT, and nobody would then continue QEMU.
void StatusGate::stop_qemu(MonotonicTime now) {
  if (domain_.get_qemu().read_state() != 'T') {
    stop_time_ = has_stopped_qemu_ ? stop_time_ : now;
    has_stopped_qemu_ = domain_.get_qemu().send_signal(SIGSTOP);
  }
}

MonotonicTime StatusGate::continue_qemu(bool must_stop, MonotonicTime now) {
  const bool is_writing = is_writer_alive(now);
  if (must_stop || is_writing) {
    stop_qemu(now);
  } else if (std::exchange(has_stopped_qemu_, false)) {
    if (now - stop_time_ >= kLongStopTime) {
      domain_.record_long_stop();
    }
    domain_.get_qemu().send_signal(SIGCONT);
  }
  return is_writing ? now + kWriterPollInterval : MonotonicTime::max();
}

}  // namespace qfence

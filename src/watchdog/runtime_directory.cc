#include "watchdog/runtime_directory.h"

#include <fcntl.h>
#include <sys/file.h>

#include <csignal>
#include <vector>

#include "base/os/files.h"
#include "watchdog/protocol/messages.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxRecordBytes = 4096;

FileDescriptor create_file(const std::filesystem::path& path) {
  return FileDescriptor(::open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
}

}  // namespace

Result<RuntimeDirectory> RuntimeDirectory::acquire(const std::filesystem::path& path) {
  RuntimeDirectory directory;
  directory.guest_directory_ = path / "guests";
  std::filesystem::create_directories(directory.guest_directory_);
  // Unlike a flock() lock, a lockf() lock is not shared with children.
  directory.watchdog_lock_ = create_file(path / "watchdog.lock");
  directory.instance_lock_ = create_file(path / "instances.lock");
  if (!directory.watchdog_lock_.is_open() || !directory.instance_lock_.is_open()) {
    return make_errno_error("create the lock files in " + path.string());
  }
  if (::lockf(directory.watchdog_lock_.get(), F_TLOCK, 0) != 0) {
    return make_error(ErrorCode::kConflict, "another qfence-watchdog uses {}", path.string());
  }
  std::filesystem::remove(path / kMarkFileName);
  QFENCE_RETURN_IF_ERROR(directory.stop_earlier_guests());
  // The kernel sent SIGKILL to each child when its watchdog ended.
  if (TEMP_FAILURE_RETRY(::flock(directory.instance_lock_.get(), LOCK_EX)) != 0) {
    return make_errno_error("lock instances.lock in " + path.string());
  }
  return directory;
}

Status RuntimeDirectory::add_guest_record(const Process& guest) const {
  const FileDescriptor record = create_file(guest_directory_ / std::to_string(guest.get_pid()));
  if (!record.is_open()) {
    return make_errno_error("create a record in " + guest_directory_.string());
  }
  return write_all(record.get(), guest.read_identity());
}

void RuntimeDirectory::remove_guest_record(const Process& guest) const {
  ::unlink((guest_directory_ / std::to_string(guest.get_pid())).c_str());
}

Status RuntimeDirectory::stop_earlier_guests() const {
  std::vector<Process> guests;
  for (const auto& record : std::filesystem::directory_iterator(guest_directory_)) {
    const Result<std::string> identity = read_file(record.path(), kMaxRecordBytes);
    QFENCE_RETURN_IF_ERROR(identity);
    Process guest(std::atoi(record.path().filename().c_str()));
    if (guest.is_open() && guest.read_identity() == *identity) {
      guest.send_signal(SIGKILL);
      guests.push_back(std::move(guest));
    } else {
      std::filesystem::remove(record.path());
    }
  }
  for (const Process& guest : guests) {
    while (!guest.wait_for_exit(1s)) {
      fmt::print(stderr, "waiting for the exit of killed QEMU process {}\n", guest.get_pid());
    }
    remove_guest_record(guest);
  }
  return {};
}

}  // namespace qfence

#include "libvirt/devices/status_watch.h"

#include <fcntl.h>
#include <sys/signalfd.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/signals.h"
#include "base/os/task_queue.h"

namespace qfence {
namespace {

constexpr int kDirectorySignal = SIGUSR1;

bool is_linked(const FileDescriptor& file) {
  struct stat status{};
  return ::fstat(file.get(), &status) == 0 && status.st_nlink > 0;
}

}  // namespace

StatusWatch::StatusWatch() : signals_(open_signal_descriptor({kDirectorySignal})) {}

Status StatusWatch::start(const std::filesystem::path& path) {
  path_ = path;
  directory_ =
      FileDescriptor(::open(path.parent_path().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory_.is_open() || ::fcntl(directory_.get(), F_SETSIG, kDirectorySignal) != 0 ||
      ::fcntl(directory_.get(), F_NOTIFY, DN_RENAME | DN_DELETE | DN_MULTISHOT) != 0) {
    return make_errno_error("watch libvirt_pid_directory " + path.parent_path().string());
  }
  open_file();
  return {};
}

bool StatusWatch::take_change() {
  signalfd_siginfo signal{};
  std::ignore = ::read(signals_.get(), &signal, sizeof(signal));
  if (is_linked(file_)) {
    return false;
  }
  open_file();
  return true;
}

std::vector<int> StatusWatch::wait_for_change(std::vector<int> descriptors,
                                              MonotonicTime deadline) {
  descriptors.push_back(signals_.get());
  while (true) {
    std::vector<int> readable = wait_until_readable(descriptors, deadline);
    const bool has_signal = std::erase(readable, signals_.get()) != 0;
    if ((has_signal && take_change()) || !readable.empty() || read_monotonic_time() >= deadline) {
      return readable;
    }
  }
}

void StatusWatch::open_file() { file_ = FileDescriptor(::open(path_.c_str(), O_PATH | O_CLOEXEC)); }

}  // namespace qfence

#include "libvirt/proxy/libvirtd_restart.h"

#include <spawn.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <thread>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/process.h"
#include "libvirt/devices/domain_status.h"

namespace qfence {
namespace {

// No VM's name has a space.
constexpr const char* kRestartLockName = "libvirtd restart";
// systemd gives up on a unit that starts more than five times in 10 s.
constexpr Duration kMinLibvirtdUptime = 2500ms;
constexpr Duration kRestartRetryInterval = 200ms;
constexpr Duration kRestartTimeout = 30s;

// A backup and a block job continue under the next libvirtd.
Status check_no_job(const std::filesystem::path& pid_directory) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(pid_directory, error)) {
    const std::string name = entry.path().stem();
    if (const std::optional<DomainStatus> status = entry.path().extension() == ".xml"
                                                       ? read_domain_status(pid_directory, name)
                                                       : std::nullopt;
        status && !status->async_job.empty() && status->async_job != "backup") {
      return make_error(ErrorCode::kConflict, "the job '{}' of domain {} is running",
                        status->async_job, name);
    }
  }
  return {};
}

// Outside of its systemd unit, libvirtd is started again by its init system or by its next client.
Status request_restart(const Process& libvirtd) {
  constexpr std::size_t kMaxCgroupBytes = 1 << 16;
  const std::string cgroups =
      read_file(fmt::format("/proc/{}/cgroup", libvirtd.get_pid()), kMaxCgroupBytes).value_or("");
  for (const std::string unit : {"libvirtd.service", "virtqemud.service"}) {
    if (cgroups.find("/" + unit + "\n") != std::string::npos) {
      std::vector<std::string> arguments{"systemctl", "--quiet", "try-restart", unit};
      pid_t pid = 0;
      int status = -1;
      if (::posix_spawnp(&pid, "systemctl", nullptr, nullptr, make_argv(arguments).data(),
                         environ) == 0) {
        ::waitpid(pid, &status, 0);
      }
      return status == 0 ? Status()
                         : make_error(ErrorCode::kSystem, "systemctl try-restart {} failed", unit);
    }
  }
  return libvirtd.send_signal(SIGTERM) ? Status() : make_errno_error("send SIGTERM to libvirtd");
}

Status restart_libvirtd(const LibvirtDriverOptions& options, std::optional<pid_t> old_pid) {
  const Process libvirtd(old_pid.value_or(0));
  if (!old_pid || find_libvirtd(options.pid_directory) != old_pid) {
    return {};
  }
  const Result<FileDescriptor> lock =
      lock_domain(options.lock_directory, kRestartLockName, LOCK_EX | LOCK_NB);
  if (!lock) {
    return make_error(ErrorCode::kConflict, "another VM is starting");
  }
  std::error_code error;
  if (std::chrono::abs(std::filesystem::file_time_type::clock::now() -
                       std::filesystem::last_write_time(options.pid_directory / "driver.pid",
                                                        error)) < kMinLibvirtdUptime) {
    return make_error(ErrorCode::kConflict, "libvirtd has just started");
  }
  QFENCE_RETURN_IF_ERROR(check_no_job(options.pid_directory));
  QFENCE_RETURN_IF_ERROR(request_restart(libvirtd));
  const MonotonicTime deadline = read_monotonic_time() + kRestartTimeout;
  if (!libvirtd.wait_for_exit(kRestartTimeout)) {
    return make_error(ErrorCode::kSystem, "libvirtd has not exited");
  }
  while (!find_domain(options.uri, options.name) && read_monotonic_time() < deadline) {
    std::this_thread::sleep_for(kRestartRetryInterval / 4);
  }
  return {};
}

}  // namespace

Result<FileDescriptor> prevent_libvirtd_restart(const std::filesystem::path& lock_directory) {
  return lock_domain(lock_directory, kRestartLockName, LOCK_SH);
}

LibvirtdRestart::LibvirtdRestart(const LibvirtDriverOptions& options)
    : options_(options), old_pid_(find_libvirtd(options.pid_directory)) {}

MonotonicTime LibvirtdRestart::update(MonotonicTime now) {
  if (const std::optional<Status> result = call_.take_result()) {
    blocker_ = *result ? "" : result->error().message;
    attempt_time_ = *result ? MonotonicTime::max() : now + kRestartRetryInterval;
  }
  if (now >= attempt_time_) {
    attempt_time_ = MonotonicTime::max();
    call_.start([&options = options_, pid = old_pid_] { return restart_libvirtd(options, pid); });
  }
  return attempt_time_;
}

}  // namespace qfence

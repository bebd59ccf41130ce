#include "daemon/host/helper_process.h"

#include <spawn.h>
#include <sys/mman.h>
#include <sys/wait.h>

#include <mutex>

#include "base/os/clock.h"
#include "base/os/files.h"

namespace qfence {

HelperProcess::HelperProcess(std::vector<std::string> arguments, int input_descriptor)
    : output_(::memfd_create("qfence-helper-output", MFD_CLOEXEC)) {
  const std::vector<char*> argv = make_argv(arguments);
  posix_spawn_file_actions_t actions{};
  ::posix_spawn_file_actions_init(&actions);
  ::posix_spawn_file_actions_adddup2(&actions, input_descriptor, STDIN_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, output_.get(), STDOUT_FILENO);
  ::posix_spawn_file_actions_adddup2(&actions, output_.get(), STDERR_FILENO);
  ::posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int error_number = ::posix_spawnp(&pid, argv[0], &actions, nullptr, argv.data(), environ);
  ::posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) {
    process_ = Process(pid);
  } else {
    errno = error_number;
  }
  if (!process_.is_open()) {
    result_ = make_errno_error("run " + arguments[0]);
  }
}

HelperProcess::~HelperProcess() {
  // A killed process can be stuck in the kernel, so the destructor of a later helper reaps it.
  static std::mutex mutex;
  static std::vector<pid_t> killed_pids;
  const std::scoped_lock lock(mutex);
  if (!result_ && process_.send_signal(SIGKILL)) {
    killed_pids.push_back(process_.get_pid());
  }
  std::erase_if(killed_pids, [](pid_t pid) { return ::waitpid(pid, nullptr, WNOHANG) != 0; });
}

Duration HelperProcess::get_cpu_time() const {
  return result_ ? final_cpu_time_ : read_process_cpu_time(process_.get_pid());
}

std::string HelperProcess::read_output() const {
  constexpr std::size_t kMaxOutputBytes = 1 << 20;
  return read_file(fmt::format("/proc/self/fd/{}", output_.get()), kMaxOutputBytes).value_or("");
}

std::string HelperProcess::read_trimmed_output() const {
  std::string text = read_output();
  return text.erase(text.find_last_not_of('\n') + 1);
}

void HelperProcess::clear_output() {
  std::ignore = ::ftruncate(output_.get(), 0);
  ::lseek(output_.get(), 0, SEEK_SET);
}

std::optional<Result<std::string>> HelperProcess::wait_for_output(Duration timeout) {
  if (!result_ && process_.wait_for_exit(timeout)) {
    final_cpu_time_ = get_cpu_time();
    int status = -1;
    ::waitpid(process_.get_pid(), &status, 0);
    const std::string text = read_trimmed_output();
    result_ = status == 0 ? Result<std::string>(text) : make_error(ErrorCode::kSystem, "{}", text);
  }
  return result_;
}

}  // namespace qfence

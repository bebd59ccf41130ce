#include "cli/host_command_runner.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <map>
#include <system_error>

#include "base/os/process.h"

namespace qfence::cli {
namespace {

Result<pid_t> spawn_shell(const std::string& command, const ServicedHost& host) {
  std::vector<std::string> arguments{"sh", "-c", command, "qfence-roll", host.name};
  std::vector<std::string> environment{"QFENCE_HOST=" + host.name, "QFENCE_RACK=" + host.rack};
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (const std::string_view text = *entry;
        !text.starts_with("QFENCE_HOST=") && !text.starts_with("QFENCE_RACK=")) {
      environment.emplace_back(text);
    }
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_adddup2(&actions, STDERR_FILENO, STDOUT_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  pid_t pid = 0;
  const int error = posix_spawn(&pid, "/bin/sh", &actions, nullptr, make_argv(arguments).data(),
                                make_argv(environment).data());
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) {
    return make_error(ErrorCode::kSystem, "cannot run /bin/sh for host {}: {}", host.name,
                      std::system_category().message(error));
  }
  return pid;
}

Status check_exit(const ServicedHost& host, int wait_status) {
  if (wait_status == 0) {
    return {};
  }
  return make_error(ErrorCode::kConflict, "the command for host {} {} {}", host.name,
                    WIFEXITED(wait_status) ? "exited with status" : "was ended by signal",
                    WIFEXITED(wait_status) ? WEXITSTATUS(wait_status) : WTERMSIG(wait_status));
}

}  // namespace

void run_host_commands(const std::string& command, const std::vector<ServicedHost>& hosts,
                       const std::function<void(const ServicedHost&, const Status&)>& handle_exit) {
  std::signal(SIGCHLD, SIG_DFL);  // An inherited SIG_IGN would discard the exit statuses.
  std::map<pid_t, const ServicedHost*> hosts_by_pid;
  for (const ServicedHost& host : hosts) {
    if (const Result<pid_t> pid = spawn_shell(command, host)) {
      hosts_by_pid.emplace(*pid, &host);
    } else {
      handle_exit(host, tl::unexpected(pid.error()));
    }
  }
  while (!hosts_by_pid.empty()) {
    int wait_status = 0;
    if (const auto entry = hosts_by_pid.extract(::wait(&wait_status))) {
      handle_exit(*entry.mapped(), check_exit(*entry.mapped(), wait_status));
    }
  }
}

}  // namespace qfence::cli

#include "daemon/process_restart.h"

#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <fstream>

#include "base/os/background_writer.h"
#include "base/os/files.h"
#include "base/os/process.h"
#include "daemon/log.h"
#include "daemon/raft_store/state_files.h"

namespace qfence {

std::filesystem::path read_own_program_path() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

void replace_process(const std::filesystem::path& program) {
  std::vector<std::string> arguments;
  std::ifstream command_line("/proc/self/cmdline");
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    arguments.push_back(argument);
  }
  ::close_range(STDERR_FILENO + 1, ~0U, CLOSE_RANGE_CLOEXEC);
  ::execv(program.c_str(), make_argv(arguments).data());
  write_log(LogLevel::kError, "cannot restart",
            {{"program", program.string()}, {"error", std::strerror(errno)}});
}

bool is_blocked_on_disk() {
  for (const auto& thread : std::filesystem::directory_iterator("/proc/self/task")) {
    const std::string status = read_file(thread.path() / "stat", SIZE_MAX).value_or("");
    for (const char* name : {kDiskThreadName, BackgroundWriter::kThreadName}) {
      if (status.find(fmt::format("({}) D ", name)) != std::string::npos) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace qfence

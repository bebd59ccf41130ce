#include <unistd.h>

#include <cstdlib>
#include <filesystem>

#include "base/os/files.h"
#include "base/os/process.h"
#include "cli/command_table.h"
#include "cli/invocation.h"

namespace qfence::cli {
namespace {

// Paths derive from this executable's, so that an installation can be moved.
Status execute_lab(const Invocation& invocation, std::vector<std::string> arguments) {
  const std::filesystem::path bin_directory =
      std::filesystem::read_symlink("/proc/self/exe").parent_path();
  const std::filesystem::path lab_directory = bin_directory / QFENCE_RELATIVE_LAB_DIRECTORY;
  if (!std::filesystem::exists(lab_directory / "qfence_lab/__main__.py")) {
    return make_error(ErrorCode::kNotFound,
                      "this command needs the package qfence-lab; install it");
  }
  ::setenv("QFENCE_BIN_DIRECTORY", bin_directory.c_str(), 1);
  ::setenv("PYTHONPATH", lab_directory.c_str(), 1);
  // Bytecode written beside the sources would outlive the package.
  ::setenv("PYTHONDONTWRITEBYTECODE", "1", 1);
  // -P keeps the working directory out of the module search path.
  arguments.insert(arguments.begin(), {"/usr/bin/python3", "-P", "-m", "qfence_lab"});
  for (const std::string& argument : invocation.get_list("ARGUMENTS")) {
    arguments.push_back(argument);
  }
  ::execv(arguments[0].c_str(), make_argv(arguments).data());
  return make_errno_error("execute " + arguments[0]);
}

}  // namespace

std::vector<Command> get_lab_commands() {
  return {{.name = "demo",
           .summary = "Cut off one rack of a cluster on this machine and check the recovery",
           .execute = [](Invocation& invocation) { return execute_lab(invocation, {"demo"}); },
           .forwards_arguments = true},
          {.name = "lab",
           .summary = "Run, disturb and check a cluster on this machine",
           .execute = [](Invocation& invocation) { return execute_lab(invocation, {}); },
           .forwards_arguments = true}};
}

}  // namespace qfence::cli

#include "libvirt/proxy/cpu_property_files.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include <fstream>
#include <iterator>
#include <sstream>

#include "base/os/files.h"

namespace qfence {

Result<std::filesystem::path> CpuPropertyFiles::get_path(const std::string& fingerprint) const {
  constexpr std::size_t kMaxCommandLineBytes = 1 << 20;
  const std::set<std::string> cpu_options{"-accel", "-cpu", "-global", "-machine", "-overcommit"};
  struct stat program{};
  if (::stat(fmt::format("/proc/{}/exe", qemu_pid_).c_str(), &program) != 0) {
    return make_errno_error("examine QEMU's program");
  }
  const auto command_line =
      read_file(fmt::format("/proc/{}/cmdline", qemu_pid_), kMaxCommandLineBytes);
  QFENCE_RETURN_IF_ERROR(command_line);
  std::string key = fmt::format("{} {} {}", program.st_ino, program.st_ctim.tv_sec, fingerprint);
  std::istringstream arguments(*command_line);
  for (std::string option, argument; std::getline(arguments, argument, '\0'); option = argument) {
    if (cpu_options.contains(option)) {
      key += fmt::format(" {} {}", option, argument);
    }
  }
  return directory_ / fmt::format("{:016x}.cpu", std::hash<std::string>()(key));
}

std::optional<std::set<std::string>> CpuPropertyFiles::load_names(const std::string& fingerprint) {
  std::ifstream file(get_path(fingerprint).value_or(""));
  if (!file) {
    return std::nullopt;
  }
  return std::set<std::string>(std::istream_iterator<std::string>(file), {});
}

// Other supervisors may read and write the file at the same time. It needs no flush to the disk.
void CpuPropertyFiles::save_names(const std::string& fingerprint,
                                  const std::set<std::string>& names) {
  if (const Result<std::filesystem::path> path = get_path(fingerprint)) {
    const std::string temporary_path = fmt::format("{}.{}", path->string(), qemu_pid_);
    std::error_code error;
    if (std::ofstream(temporary_path)
        << fmt::format("{}\n", fmt::join(names, "\n")) << std::flush) {
      std::filesystem::rename(temporary_path, *path, error);
    }
    std::filesystem::remove(temporary_path, error);
  }
}

}  // namespace qfence

#include "libvirt/domain_processes.h"

#include <array>
#include <sstream>

#include "base/os/clock.h"
#include "base/os/files.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxProcessFileBytes = 1 << 20;

std::string read_command_line(pid_t pid) {
  return read_file(fmt::format("/proc/{}/cmdline", pid), kMaxProcessFileBytes).value_or("");
}

std::string get_uuid(const LibvirtDomain& domain) {
  std::array<char, VIR_UUID_STRING_BUFLEN> uuid{};
  virDomainGetUUIDString(domain.get(), uuid.data());
  return uuid.data();
}

// `identifier` on the command line, such as the domain's UUID, rules out a stale file.
Result<Process> open_domain_process(const std::filesystem::path& pid_path,
                                    const std::string& identifier) {
  Process process(std::atoi(read_file(pid_path, kMaxProcessFileBytes).value_or("").c_str()));
  if (!process.is_open() ||
      read_command_line(process.get_pid()).find(identifier) == std::string::npos) {
    return make_error(ErrorCode::kNotFound,
                      "{} does not name a process of the domain; check libvirt_pid_directory",
                      pid_path.string());
  }
  return process;
}

// swtpm has the arguments "--tpmstate" and "dir=DIRECTORY,OPTIONS".
Result<TpmEmulator> read_tpm_arguments(Process process) {
  constexpr std::string_view kPrefix = "dir=";
  std::istringstream arguments(read_command_line(process.get_pid()));
  for (std::string argument; std::getline(arguments, argument, '\0');) {
    if (argument.starts_with(kPrefix)) {
      return TpmEmulator{std::move(process),
                         {argument.substr(0, argument.find(',')).substr(kPrefix.size())}};
    }
  }
  return make_error(ErrorCode::kNotFound, "swtpm process {} has no state directory",
                    process.get_pid());
}

}  // namespace

Result<Process> find_qemu_process(const LibvirtDriverOptions& options,
                                  const LibvirtDomain& domain) {
  return find_qemu_process(options, get_uuid(domain));
}

Result<Process> find_qemu_process(const LibvirtDriverOptions& options, const std::string& uuid) {
  return open_domain_process(options.pid_directory / (options.name + ".pid"), uuid);
}

Duration measure_domain_cpu_time(const std::string& uuid, std::set<pid_t>& unrelated_pids) {
  Duration total{};
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", error)) {
    const pid_t pid = std::atoi(entry.path().filename().c_str());
    if (pid == 0 || unrelated_pids.contains(pid)) {
      continue;
    }
    const std::string command_line = read_command_line(pid);
    if (command_line.find(uuid) == std::string::npos &&
        command_line.find("/qmp.monitor") == std::string::npos) {
      if (pid < ::getpid()) {
        unrelated_pids.insert(pid);
      }
    } else {
      total += read_process_cpu_time(pid);
    }
  }
  return total;
}

// The file is ID-NAME-swtpm.pid, where libvirt may have shortened NAME.
Result<TpmEmulator> find_tpm_emulator(const LibvirtDriverOptions& options,
                                      const LibvirtDomain& domain, const TpmLocation& source) {
  const std::string identifier = source.path.empty() ? get_uuid(domain) : source.path.string();
  const std::filesystem::path directory = options.pid_directory / "swtpm";
  const std::string prefix = fmt::format("{}-", virDomainGetID(domain.get()));
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (const std::string name = entry.path().filename();
        name.starts_with(prefix) && name.ends_with(".pid")) {
      if (Result<Process> process = open_domain_process(entry.path(), identifier)) {
        return source.path.empty() ? read_tpm_arguments(std::move(*process))
                                   : TpmEmulator{std::move(*process), source};
      }
    }
  }
  return make_error(ErrorCode::kNotFound, "no file in {} names the domain's swtpm process",
                    directory.string());
}

}  // namespace qfence

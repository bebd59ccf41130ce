#include "libvirt/domain_processes.h"

#include <array>
#include <sstream>

#include "base/os/files.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxProcessFileBytes = 1 << 20;

std::string read_command_line(const Process& process) {
  return read_file(fmt::format("/proc/{}/cmdline", process.get_pid()), kMaxProcessFileBytes)
      .value_or("");
}

// The UUID on the command line rules out a stale file.
Result<Process> open_domain_process(const std::filesystem::path& pid_path,
                                    const LibvirtDomain& domain) {
  Process process(std::atoi(read_file(pid_path, kMaxProcessFileBytes).value_or("").c_str()));
  std::array<char, VIR_UUID_STRING_BUFLEN> uuid{};
  if (!process.is_open() || virDomainGetUUIDString(domain.get(), uuid.data()) != 0 ||
      read_command_line(process).find(uuid.data()) == std::string::npos) {
    return make_error(ErrorCode::kNotFound,
                      "{} does not name a process of the domain; check libvirt_pid_directory",
                      pid_path.string());
  }
  return process;
}

// swtpm has the arguments "--tpmstate" and "dir=DIRECTORY,OPTIONS".
Result<TpmEmulator> read_tpm_arguments(Process process) {
  constexpr std::string_view kPrefix = "dir=";
  std::istringstream arguments(read_command_line(process));
  for (std::string argument; std::getline(arguments, argument, '\0');) {
    if (argument.starts_with(kPrefix)) {
      return TpmEmulator{std::move(process),
                         argument.substr(0, argument.find(',')).substr(kPrefix.size())};
    }
  }
  return make_error(ErrorCode::kNotFound, "swtpm process {} has no state directory",
                    process.get_pid());
}

}  // namespace

Result<Process> find_qemu_process(const LibvirtDriverOptions& options,
                                  const LibvirtDomain& domain) {
  return open_domain_process(options.pid_directory / (options.name + ".pid"), domain);
}

// The file is ID-NAME-swtpm.pid, where libvirt may have shortened NAME.
Result<TpmEmulator> find_tpm_emulator(const LibvirtDriverOptions& options,
                                      const LibvirtDomain& domain) {
  const std::filesystem::path directory = options.pid_directory / "swtpm";
  const std::string prefix = fmt::format("{}-", virDomainGetID(domain.get()));
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator(directory, error)) {
    if (const std::string name = entry.path().filename();
        name.starts_with(prefix) && name.ends_with(".pid")) {
      if (Result<Process> process = open_domain_process(entry.path(), domain)) {
        return read_tpm_arguments(std::move(*process));
      }
    }
  }
  return make_error(ErrorCode::kNotFound, "no file in {} names the domain's swtpm process",
                    directory.string());
}

}  // namespace qfence

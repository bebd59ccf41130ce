#include <malloc.h>
#include <sys/signalfd.h>

#include <csignal>
#include <iostream>

#include "base/os/signals.h"
#include "base/os/sockets.h"
#include "config/configured_keyring.h"
#include "daemon/command_line.h"
#include "daemon/daemon.h"
#include "daemon/managed_domains.h"

namespace qfence {
namespace {

std::filesystem::path get_state_link_path(const DaemonCommandLine& command_line) {
  return std::filesystem::path(command_line.config_path).replace_filename(".state-directory");
}

// Lets the hook find a state_directory other than the default.
void update_state_link(const DaemonCommandLine& command_line, const DaemonConfig& config) {
  const std::filesystem::path link = get_state_link_path(command_line);
  std::error_code error;
  std::filesystem::remove(link, error);
  if (config.state_directory != get_default_state_directory(link.parent_path())) {
    std::filesystem::create_symlink(std::filesystem::absolute(config.state_directory), link, error);
  }
}

// An error in qfenced.toml must not disable the hook, so it falls back to the state_directory of
// the daemon's last start.
Result<DaemonConfig> load_hook_config(const DaemonCommandLine& command_line) {
  Result<DaemonConfig> loaded =
      load_daemon_config(command_line.config_path, command_line.overrides);
  if (std::error_code error; loaded || !std::filesystem::exists(command_line.config_path, error)) {
    return loaded;
  }
  const std::filesystem::path link = get_state_link_path(command_line);
  std::error_code error;
  DaemonConfig config{.state_directory = std::filesystem::exists(link, error)
                                             ? link
                                             : get_default_state_directory(link.parent_path())};
  if (const auto directory = read_listed_watchdog_directory(config.state_directory);
      !directory.empty()) {
    config.runtime = HostRuntimeOptions{.watchdog_directory = directory};
  }
  return config;
}

int run_libvirt_hook(const DaemonCommandLine& command_line) {
  const std::string xml(std::istreambuf_iterator<char>(std::cin), {});
  const Result<DaemonConfig> config = load_hook_config(command_line);
  if (!config || !config->runtime) {
    return EXIT_SUCCESS;
  }
  const Status status = check_domain_start(*config->runtime, config->state_directory,
                                           command_line.checked_domain, xml);
  if (!status) {
    fmt::print(stderr, "{}\n", status.error().message);
  }
  return status ? EXIT_SUCCESS : kSecondCopyExitStatus;
}

Status run_daemon(const DaemonCommandLine& command_line) {
  constexpr Duration kFinalWriteTimeout = 2s;
  const Result<DaemonConfig> config =
      load_daemon_config(command_line.config_path, command_line.overrides);
  QFENCE_RETURN_IF_ERROR(config);
  if (command_line.is_check_only) {
    return load_configured_keyring(*config).map([](const KeyringPointer& keyring) {
      fmt::print("The configuration of host {} is valid.\n", keyring->get_own_member().name());
    });
  }
  configure_log(config->log_level);
  // A large change frees millions of small blocks. With fast bins, a later allocation of any thread
  // merges them all at once (journal/stored-definitions.md).
  ::mallopt(M_MXFAST, 0);
  raise_descriptor_limit();
  reserve_descriptor_table(4096);
  std::signal(SIGPIPE, SIG_IGN);
  const FileDescriptor signals = open_signal_descriptor({SIGHUP, SIGINT, SIGTERM, SIGUSR1});
  const Result<std::unique_ptr<Daemon>> started = Daemon::start_daemon(*config);
  QFENCE_RETURN_IF_ERROR(started);
  Daemon& daemon = **started;
  update_state_link(command_line, *config);

  signalfd_siginfo signal{};
  while (daemon.run_until_signal(signals.get()) &&
         ::read(signals.get(), &signal, sizeof(signal)) > 0) {
    if (signal.ssi_signo == SIGHUP) {
      daemon.reopen_event_log();
    } else if (signal.ssi_signo == SIGUSR1) {
      write_log(LogLevel::kInfo, "host shutdown: handing over VMs and leadership");
      daemon.begin_host_shutdown();
    } else {
      break;
    }
  }
  write_log(LogLevel::kInfo, "exiting");
  if (!daemon.finish_write(kFinalWriteTimeout)) {
    std::_Exit(EXIT_SUCCESS);
  }
  return {};
}

}  // namespace
}  // namespace qfence

int main(int argument_count, char** arguments) try {
  const auto command_line = qfence::parse_command_line(argument_count, arguments);
  if (!command_line) {
    return command_line.error();
  }
  if (!command_line->checked_domain.empty()) {
    return qfence::run_libvirt_hook(*command_line);
  }
  if (const qfence::Status status = qfence::run_daemon(*command_line); !status) {
    fmt::print(stderr, "qfenced: {}\n", status.error().message);
    return qfence::kFailedStartExitStatus;
  }
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfenced: %s\n", error.what());
  return EXIT_FAILURE;
}

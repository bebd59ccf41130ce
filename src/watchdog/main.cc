#include <sys/utsname.h>

#include <CLI/CLI.hpp>

#include "formats/nbd/export_name.h"
#include "watchdog/watchdog.h"

namespace qfence {
namespace {

constexpr int kFailedStartStatus = 2;

void define_options(CLI::App& app, WatchdogOptions& options) {
  app.set_version_flag("--version", QFENCE_VERSION);
  app.option_defaults()->always_capture_default();
  CLI::App* timer = app.add_option_group("Timer")->require_option(1);
  timer->add_option("--device", options.device, "The watchdog device that resets the host")
      ->check(CLI::ExistingPath);
  timer->add_flag("--stand-in")
      ->description("Use a kernel timer that kills this process and its VMs");
  app.add_option("--device-timeout-s", options.device_timeout_s, "The timeout to request")
      ->check(CLI::Range(1, 600));
  app.add_option("--runtime-directory", options.runtime_directory, "Holds the socket and locks");
  app.add_option("--state-directory", options.state_directory, "Holds the last fence reason");
  app.add_option("--host", options.host, "The host name in log rows");
  app.add_option("--lease-log", options.lease_log, "Append each lease deadline to this file");
  app.add_option("--pending-lease-log", options.pending_lease_log,
                 "Copy each row that is still queued for --lease-log to this file on tmpfs")
      ->envname("QFENCE_PENDING_LEASE_LOG");
  app.add_option("--event-log", options.event_log, "Append events here, not to standard error");
  app.add_option("--vm-nice-increment", options.vm_nice_increment,
                 "Add this to the nice value of each child process")
      ->envname("QFENCE_VM_NICE_INCREMENT")
      ->check(CLI::Range(0, 19));
  app.add_flag("--lab-guests", options.allows_lab_guests,
               "Permit QEMU guests with --stand-in; unsafe outside the lab");
}

int run_program(int argument_count, char** arguments) {
  utsname machine{};
  ::uname(&machine);
  WatchdogOptions options{.host = machine.nodename};
  CLI::App app("Owns this host's VMs, and stops them before the host's lease ends.");
  define_options(app, options);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kFailedStartStatus;
  }
  const Status status =
      nbd::is_valid_identifier(options.host)
          ? run_watchdog(options)
          : make_error(ErrorCode::kInvalidArgument,
                       "--host '{}': expected characters from A-Z a-z 0-9 _ - . :", options.host);
  if (!status) {
    fmt::print(stderr, "qfence-watchdog: {}\n", status.error().message);
  }
  return status ? 0 : kFailedStartStatus;
}

}  // namespace
}  // namespace qfence

int main(int argument_count, char** arguments) {
  try {
    return qfence::run_program(argument_count, arguments);
  } catch (const std::exception& error) {
    std::fprintf(stderr, "qfence-watchdog: %s\n", error.what());
    return qfence::kFailedStartStatus;
  }
}

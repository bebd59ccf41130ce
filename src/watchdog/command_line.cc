#include "watchdog/command_line.h"

#include <sys/utsname.h>

#include "formats/nbd/export_name.h"

namespace qfence {
namespace {

constexpr int kFailedStartStatus = 2;

void define_common_options(CLI::App& app, WatchdogOptions& options) {
  utsname machine{};
  ::uname(&machine);
  options.host = machine.nodename;
  app.set_version_flag("--version", QFENCE_VERSION);
  app.option_defaults()->always_capture_default();
  app.add_option("--runtime-directory", options.runtime_directory, "Holds the socket and locks");
  app.add_option("--state-directory", options.state_directory, "Holds the last fence reason");
  app.add_option("--host", options.host, "The host name in log rows");
  app.add_option("--lease-log", options.lease_log, "Append each lease deadline to this file");
  app.add_option("--event-log", options.event_log, "Append events here, not to standard error");
}

}  // namespace

int run_watchdog_program(int argument_count, char** arguments, WatchdogOptions& options,
                         WatchdogPlatform& platform,
                         const std::function<void(CLI::App&)>& define_options) noexcept try {
  CLI::App app("Owns this host's VMs, and stops them before the host's lease ends.");
  define_common_options(app, options);
  define_options(app);
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kFailedStartStatus;
  }
  const Status status =
      nbd::is_valid_identifier(options.host)
          ? run_watchdog(options, platform)
          : make_error(ErrorCode::kInvalidArgument,
                       "--host '{}': expected characters from A-Z a-z 0-9 _ - . :", options.host);
  if (!status) {
    fmt::print(stderr, "qfence-watchdog: {}\n", status.error().message);
  }
  return status ? 0 : kFailedStartStatus;
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-watchdog: %s\n", error.what());
  return kFailedStartStatus;
}

}  // namespace qfence

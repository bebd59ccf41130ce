// Parsed without CLI11, whose iostream and locale initialization would run in every VM launch.

#include "simvm/options.h"

#include <cstdio>
#include <cstdlib>

#include "base/integer_parser.h"
#include "simvm/control_channel.h"

namespace qfence::simvm {
namespace {

constexpr const char* kUsage =
    "Usage: qfence-simvm --server IP:PORT --disk NAME --epoch N --host NAME\n"
    "         [--boot-ms N] [--write-interval-ms N] [--standby IP] [--fua]\n"
    "         [--existing-on IP:PORT]...";

[[noreturn]] void reject_value(const std::string& option, const std::string& value,
                               const std::string& expected) {
  exit_with_error(ExitStatus::kBadOption, option + " '" + value + "': expected " + expected);
}

std::uint64_t parse_number(const std::string& option, const std::string& value,
                           std::uint64_t minimum, std::uint64_t maximum) {
  const std::optional<std::uint64_t> number = parse_unsigned(value);
  if (!number || *number < minimum || *number > maximum) {
    reject_value(option, value,
                 "an integer from " + std::to_string(minimum) + " to " + std::to_string(maximum));
  }
  return *number;
}

std::string parse_identifier(const std::string& option, const std::string& value) {
  if (!nbd::is_valid_identifier(value)) {
    reject_value(option, value, "1 to 128 characters from A-Z a-z 0-9 _ - . :");
  }
  return value;
}

SocketAddress require_address(const std::string& option, const std::string& value,
                              const std::optional<SocketAddress>& address) {
  if (!address) {
    reject_value(option, value, std::string("a numeric address\n") + kUsage);
  }
  return *address;
}

void set_option(Options& options, const std::string& option, const std::string& value) {
  if (option == "--server") {
    options.server = require_address(option, value, parse_socket_address(value));
  } else if (option == "--existing-on") {
    options.shards.push_back(require_address(option, value, parse_socket_address(value)));
  } else if (option == "--disk") {
    options.export_name.disk = parse_identifier(option, value);
  } else if (option == "--host") {
    options.export_name.host = parse_identifier(option, value);
  } else if (option == "--epoch") {
    options.export_name.epoch = parse_number(option, value, 1, UINT64_MAX);
  } else if (option == "--boot-ms") {
    options.boot_time = from_milliseconds(parse_number(option, value, 0, UINT32_MAX));
  } else if (option == "--write-interval-ms") {
    options.write_interval = from_milliseconds(parse_number(option, value, 1, UINT32_MAX));
  } else if (option == "--standby") {
    options.standby_address = require_address(option, value, parse_ip_address(value));
    options.export_name.is_standby = true;
  } else {
    exit_with_error(ExitStatus::kBadOption, "unknown option '" + option + "'\n" + kUsage);
  }
}

}  // namespace

Options parse_options(std::span<char* const> arguments) {
  Options options;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    const std::string option = arguments[index];
    if (option == "--help" || option == "--version") {
      std::puts(option == "--help" ? kUsage : QFENCE_VERSION);
      std::exit(0);
    } else if (option == "--fua") {
      options.uses_fua = true;
    } else {
      ++index;
      set_option(options, option, index < arguments.size() ? arguments[index] : "");
    }
  }
  const nbd::ExportName& name = options.export_name;
  if (options.server.get_port() == 0 || name.disk.empty() || name.epoch == 0 || name.host.empty()) {
    exit_with_error(ExitStatus::kBadOption,
                    std::string("--server, --disk, --epoch and --host are required\n") + kUsage);
  }
  return options;
}

}  // namespace qfence::simvm

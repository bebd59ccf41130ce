
#include <CLI/CLI.hpp>
#include <csignal>
#include <cstdlib>

#include "base/os/signals.h"
#include "base/os/sockets.h"
#include "blockd/server.h"

namespace qfence::blockd {
namespace {

constexpr int kExitFailure = 1;
constexpr int kExitFailedStart = 2;

struct Arguments {
  std::string directory;
  std::string listen_address = "127.0.0.1:10809";
  std::string mode = "enforce";
  bool has_slots_in_audit_mode = false;
  std::string log_path;
  std::uint64_t log_max_mib = 64;
  std::uint64_t disk_size_mib = 1024;
  std::uint64_t max_bytes_per_s = 0;
  std::uint64_t max_requests_per_s = 0;
  std::string queue_order = "fair";
  std::uint32_t added_latency_us = 0;
  std::vector<std::string> allowed_networks;
  std::string tls_directory;
};

void define_options(CLI::App& parser, Arguments& arguments) {
  parser.set_version_flag("--version", QFENCE_VERSION);
  parser.add_option("--directory", arguments.directory, "Directory of the images and epochs")
      ->required();
  parser.add_option("--listen", arguments.listen_address, "IP:PORT; port 0 picks a free port")
      ->capture_default_str();
  parser.add_option("--mode", arguments.mode, "Whether stale epochs are rejected or only logged")
      ->check(CLI::IsMember({"enforce", "audit"}))
      ->capture_default_str();
  // Gains the short lease on a shard that rejects no stale writer. It is off because an early start
  // then has one barrier only. Turn it on to test that barrier alone (journal/slot-stores.md).
  parser.add_flag("--slots-in-audit-mode", arguments.has_slots_in_audit_mode,
                  "For tests: keep slots with --mode audit, so that VMs start early unfenced");
  parser.add_option("--log", arguments.log_path, "Writer log; default DIRECTORY/writes.csv");
  parser
      .add_option("--log-max-mib", arguments.log_max_mib,
                  "Size at which the log is rotated; 0: never")
      ->check(CLI::Range(0, 1 << 30))
      ->capture_default_str();
  parser.add_option("--disk-size-mib", arguments.disk_size_mib, "Size of a new disk")
      ->check(CLI::Range(1, 1 << 30))
      ->capture_default_str();
  parser
      .add_option("--max-bytes-per-s", arguments.max_bytes_per_s, "Limit of all clients; 0: none")
      ->check(CLI::Range(std::int64_t{0}, std::int64_t{1} << 50));
  parser
      .add_option("--max-requests-per-s", arguments.max_requests_per_s,
                  "Limit of all clients; 0: none")
      ->check(CLI::Range(0, 1 << 30));
  parser
      .add_option("--queue-order", arguments.queue_order,
                  "At a limit: clients take turns, or the oldest request is next")
      ->check(CLI::IsMember({"fair", "fifo"}))
      ->capture_default_str();
  parser
      .add_option("--added-latency-us", arguments.added_latency_us,
                  "For tests: delay of each request")
      ->check(CLI::Range(0, 1'000'000));
  parser.add_option("--allow", arguments.allowed_networks, "Address or CIDR network of clients")
      ->delimiter(',');
  parser.add_option("--tls-directory", arguments.tls_directory,
                    "Require TLS, with ca-cert.pem, server-cert.pem and server-key.pem from here");
}

Result<ServerOptions> make_server_options(const Arguments& arguments) {
  const std::optional<SocketAddress> address = parse_socket_address(arguments.listen_address);
  if (!address) {
    return make_error(ErrorCode::kInvalidArgument, "--listen '{}': expected a numeric IP:PORT",
                      arguments.listen_address);
  }
  ServerOptions options{
      .listen_address = *address,
      .directory = arguments.directory,
      .log_path = arguments.log_path,
      .log_max_bytes = arguments.log_max_mib << 20,
      .mode = arguments.mode == "audit" ? Mode::kAudit : Mode::kEnforce,
      .has_slots_in_audit_mode = arguments.has_slots_in_audit_mode,
      .default_disk_size = arguments.disk_size_mib << 20,
      .rate_limit = {.byte_rate = static_cast<double>(arguments.max_bytes_per_s),
                     .request_rate = static_cast<double>(arguments.max_requests_per_s),
                     .is_fair = arguments.queue_order == "fair",
                     .added_latency = std::chrono::microseconds(arguments.added_latency_us)},
      .tls_directory = arguments.tls_directory};
  if (const char* state_directory = std::getenv("STATE_DIRECTORY")) {
    const std::string_view paths = state_directory;
    options.state_directory = paths.substr(0, paths.find(':'));
  }
  if (options.log_path.empty()) {
    options.log_path = options.directory / "writes.csv";
  }
  for (const std::string& text : arguments.allowed_networks) {
    const Result<IpNetwork> network = IpNetwork::parse_network(text);
    QFENCE_RETURN_IF_ERROR(network);
    options.allowed_networks.push_back(*network);
  }
  return options;
}

int report_error(const Error& error, int exit_status) {
  fmt::print(stderr, "qfence-blockd: {}\n", error.message);
  return exit_status;
}

int run_server(const Arguments& arguments) {
  const Result<ServerOptions> options = make_server_options(arguments);
  if (!options) {
    return report_error(options.error(), kExitFailedStart);
  }
  raise_descriptor_limit();
  reserve_descriptor_table(1 << 16);
  std::signal(SIGXFSZ, SIG_IGN);  // A write beyond RLIMIT_FSIZE then fails like any other.
  const FileDescriptor stop_signal = open_signal_descriptor({SIGINT, SIGTERM});
  Server server(*options);
  const Result<SocketAddress> address = server.start_listening();
  if (!address) {
    return report_error(address.error(), kExitFailedStart);
  }
  fmt::print("listening on {}\n", format_socket_address(*address));
  std::fflush(stdout);
  const Status status = server.serve_clients(stop_signal.get());
  return status ? 0 : report_error(status.error(), kExitFailure);
}

}  // namespace
}  // namespace qfence::blockd

int main(int argument_count, char** argument_values) try {
  using namespace qfence::blockd;
  CLI::App parser("NBD server that enforces ownership epochs and logs every writer");
  Arguments arguments;
  define_options(parser, arguments);
  try {
    parser.parse(argument_count, argument_values);
  } catch (const CLI::ParseError& error) {
    return parser.exit(error) == 0 ? 0 : kExitFailedStart;
  }
  return run_server(arguments);
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-blockd: %s\n", error.what());
  return qfence::blockd::kExitFailure;
}

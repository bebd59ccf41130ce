#include <libvirt/virterror.h>

#include <CLI/CLI.hpp>
#include <array>
#include <csignal>
#include <map>

#include "libvirt/launch/shard_locator.h"
#include "libvirt/probes/inspection.h"
#include "libvirt/probes/offer_listing.h"
#include "libvirt/probes/probe_loop.h"
#include "libvirt/supervisor/supervisor.h"

namespace qfence {
namespace {

void define_run_options(CLI::App& command, LibvirtDriverOptions& options) {
  command.add_option("--name", options.name)->required();
  command.add_option("--host", options.owner.host)->required();
  command
      .add_option_function<std::uint64_t>(
          "--epoch", [&](std::uint64_t epoch) { options.owner.epoch = Epoch(epoch); })
      ->required();
  command.add_option("--memory-mib", options.memory_mib)->required();
  command.add_option("--vcpus", options.vcpus)->required();
  command.add_option("--pid-directory", options.pid_directory)->required();
  command.allow_extras();  // During an upgrade, the daemon of 0.6.0 can start this program.
  command.add_option("--storage-address", options.owner.storage_addresses);
  command.add_option("--opened-export", options.owner.opened_exports);
  command.add_option("--conflicting-export", options.owner.conflicting_exports);
  command.add_flag("--storage-enforces-epochs", options.storage_enforces_epochs);
  command.add_flag("--adopt", options.is_adoption);
  command.add_option("--standby", options.standby_uri);
}

int run_program(int argument_count, char** arguments) {
  CLI::App app("The libvirt driver of qfence. qfenced and qfence-watchdog run it.");
  app.set_version_flag("--version", QFENCE_VERSION);
  app.require_subcommand(1)->fallthrough();
  LibvirtDriverOptions options;
  app.add_option("--uri", options.uri)->required();
  app.add_option("--lock-directory", options.lock_directory)->required();
  bool repeats = false;
  app.add_flag("--repeat", repeats, "Run a probe for each request of qfenced");
  define_run_options(*app.add_subcommand("run", "Start and supervise one domain"), options);
  app.add_subcommand("inspect", "Print the size of unmanaged domains, and remove orphaned ones");
  app.add_subcommand("list-defined", "Print the names of persistent domains");
  app.add_subcommand("list-unmanaged", "Print the definitions of unmanaged domains, as JSON");
  CLI::App& listing = *app.add_subcommand("list-offers", "Print the objects of this host");
  listing.add_option("--queries", options.queries_path, "A file of offers to probe");
  listing.add_option("--reserved-memory-mib", options.reserved_memory_mib);
  CLI11_PARSE(app, argument_count, arguments);

  std::signal(SIGPIPE, SIG_IGN);
  virSetErrorFunc(nullptr, [](void* /*context*/, virError* /*error*/) {});
  if (app.got_subcommand("run")) {
    if (!options.is_adoption) {
      options.owner.locate_shard = std::bind_front(locate_shard, options.owner.storage_addresses);
    }
    supervise_domain(options);
  }
  const std::map<std::string, ProbeFunction> subcommands{{"inspect", inspect_domains},
                                                         {"list-defined", list_defined_domains},
                                                         {"list-unmanaged", list_unmanaged_domains},
                                                         {"list-offers", print_offers}};
  // The daemon takes any output of `list-offers` as the sign that only calls of libvirtd remain.
  static std::array<char, 1 << 20> buffer;
  std::ignore = std::setvbuf(stdout, buffer.data(), _IOFBF, buffer.size());
  const ProbeFunction probe = subcommands.at(app.get_subcommands().front()->get_name());
  const Status status = repeats ? repeat_probe(probe, options) : probe(options);
  if (!status) {
    fmt::print(stderr, "{}\n", status.error().message);
  }
  return status ? EXIT_SUCCESS : EXIT_FAILURE;
}

}  // namespace
}  // namespace qfence

int main(int argument_count, char** arguments) try {
  return qfence::run_program(argument_count, arguments);
} catch (const std::exception& error) {
  std::fprintf(stderr, "qfence-libvirt: %s\n", error.what());
  return EXIT_FAILURE;
}

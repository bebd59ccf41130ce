#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "simulation/instrumentation.h"
#include "simulation/random_run.h"

namespace qfence {
namespace {

struct Arguments {
  std::uint64_t seed = 1;
  std::uint64_t count = 1;
  std::size_t host_count = 0;
  unsigned job_count = std::thread::hardware_concurrency();
  std::uint64_t max_failure_count = 20;
  std::string mutant;
  RunSelection selection = RunSelection::kAll;
  bool is_tracing = false;
};

struct Totals {
  std::uint64_t passed_count = 0;
  std::uint64_t failed_count = 0;
  std::uint64_t fingerprint = 0;
  std::map<std::size_t, std::uint64_t> seed_counts_by_size;
  std::map<std::string_view, std::uint64_t> seed_counts_by_probe;
};

Totals run_seeds(const Arguments& arguments) {
  Totals totals;
  std::mutex mutex;
  std::atomic<std::uint64_t> next_index = 0;
  const auto run_worker = [&] {
    set_enabled_mutant(arguments.mutant);
    for (std::uint64_t index = next_index++; index < arguments.count; index = next_index++) {
      const RunResult result = run_seed(arguments.seed + index, arguments.host_count,
                                        arguments.selection, arguments.is_tracing);
      const std::scoped_lock lock(mutex);
      totals.fingerprint ^= result.fingerprint;
      ++totals.seed_counts_by_size[result.host_count];
      for (const std::string_view probe : take_reached_probes()) {
        ++totals.seed_counts_by_probe[probe];
      }
      if (result.violation.empty()) {
        ++totals.passed_count;
        continue;
      }
      fmt::print("seed {} with {} hosts: {}\n", arguments.seed + index, result.host_count,
                 result.violation);
      std::fflush(stdout);
      if (++totals.failed_count >= arguments.max_failure_count) {
        next_index = arguments.count;
      }
    }
  };
  std::vector<std::jthread> workers(arguments.job_count);
  std::ranges::generate(workers, [&] { return std::jthread(run_worker); });
  workers.clear();
  return totals;
}

void print_totals(const Totals& totals) {
  fmt::print("Seeds by number of hosts:");
  for (const auto& [host_count, seed_count] : totals.seed_counts_by_size) {
    fmt::print(" {}:{}", host_count, seed_count);
  }
  fmt::print("\nSeeds that reached each rare branch:\n");
  for (const auto& [probe, seed_count] : totals.seed_counts_by_probe) {
    fmt::print("{:9} {}\n", seed_count, probe);
  }
  fmt::print("Fingerprint: {:016x}\n{} passed, {} failed\n", totals.fingerprint,
             totals.passed_count, totals.failed_count);
}

}  // namespace
}  // namespace qfence

int main(int argc, char** argv) try {
  qfence::Arguments arguments;
  CLI::App app("Runs the production control logic under random faults in virtual time.");
  app.add_option("--seed", arguments.seed, "First seed");
  app.add_option("--count", arguments.count, "Number of consecutive seeds")
      ->check(CLI::PositiveNumber);
  app.add_option("--hosts", arguments.host_count, "Cluster size; default: drawn from the seed")
      ->check(CLI::Range(3, 120));
  app.add_option("--jobs", arguments.job_count, "Number of threads")->check(CLI::Range(1, 1024));
  app.add_option("--max-failures", arguments.max_failure_count,
                 "Stop after this many failed seeds");
  app.add_option("--mutant", arguments.mutant, "Enable the deliberate bug of this name");
  const std::map<std::string, qfence::RunSelection> selections{
      {"snapshots", qfence::RunSelection::kSnapshots},
      {"service-links", qfence::RunSelection::kServiceLinks},
      {"fast-fences", qfence::RunSelection::kFastFences},
      {"boot-storms", qfence::RunSelection::kBootStorms},
      {"short-lease", qfence::RunSelection::kShortLease},
      {"background-tasks", qfence::RunSelection::kBackgroundTasks}};
  app.add_option_function<std::string>(
         "--only", [&](const std::string& name) { arguments.selection = selections.at(name); },
         "Give every seed this run, and no other")
      ->check(CLI::IsMember(selections));
  app.add_flag("--trace", arguments.is_tracing, "Print each fault, request and committed change");
  CLI11_PARSE(app, argc, argv);
  const qfence::Totals totals = qfence::run_seeds(arguments);
  qfence::print_totals(totals);
  return totals.failed_count == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}

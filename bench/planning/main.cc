#include <CLI/CLI.hpp>

#include "experiments.h"

int main(int argument_count, char** arguments) try {
  qfence::ExperimentOptions options;
  CLI::App app("Measures the planner on generated fleets that lose one of four racks.");
  app.fallthrough()->require_subcommand(0, 1);
  app.add_option("--seed", options.first_seed, "Seed of the first fleet")->capture_default_str();
  app.add_option("--fleets", options.fleet_count, "Fleets for each row")
      ->check(CLI::Range(1, 10'000))
      ->capture_default_str();
  app.add_option("--hosts", options.host_count, "Hosts, rounded down to a multiple of 4")
      ->check(CLI::Range(4, 2048))
      ->capture_default_str();
  app.add_option("--vms", options.vm_count, "VMs")
      ->check(CLI::Range(100, 100'000))
      ->capture_default_str();
  app.add_subcommand("time", "Planning time (the default)");
  CLI::App* packing = app.add_subcommand("packing", "VMs placed, against an upper bound");
  CLI::App* routes = app.add_subcommand("routes", "CPU time of the API's read-only routes");
  CLI::App* rules = app.add_subcommand("rules", "Planning time with rules for every VM");
  for (CLI::App* command : {packing, routes, rules}) {
    command
        ->add_option("--full", options.utilization_percents,
                     "Utilizations after the loss, in percent")
        ->check(CLI::Range(1, 120))
        ->capture_default_str();
  }
  packing
      ->add_option("--scarce", options.scarce_resource_counts,
                   "Numbers of resources that are that full")
      ->check(CLI::Range(1, 2))
      ->capture_default_str();
  packing->add_option(
      "--irregular", options.irregular_size_flags,
      "Whether VM memory is any multiple of 512 MiB, or a power of two (default: both)");
  CLI::App* recovery = app.add_subcommand("recovery", "Racks fenced in batches, judged by CBC");
  CLI::App* rebalancing =
      app.add_subcommand("rebalancing", "Moves after a rack has returned, against a lower bound");
  CLI::App* migrations = app.add_subcommand(
      "migrations", "Duration of a rack's drain, return and refill, against its links' limit");
  migrations->add_option("--link-gbit-s", options.link_gbit_s, "Speeds of the hosts' links")
      ->check(CLI::Range(1, 400))
      ->capture_default_str();
  migrations->add_flag("--fixed-limits", options.uses_fixed_limits, "Use the limits of 0.6.0");
  for (CLI::App* command : {recovery, rebalancing, migrations}) {
    command->add_option("--full", options.fill_percents, "Utilizations before the loss, in percent")
        ->check(CLI::Range(1, 95))
        ->capture_default_str();
  }
  CLI11_PARSE(app, argument_count, arguments);
  options.host_count -= options.host_count % 4;

  if (packing->parsed()) {
    return qfence::measure_packing_quality(options) ? 0 : 1;
  }
  if (recovery->parsed()) {
    return qfence::measure_recovery_quality(options) ? 0 : 1;
  }
  if (rebalancing->parsed()) {
    qfence::measure_rebalancing(options);
  } else if (rules->parsed()) {
    qfence::measure_planning_time_with_rules(options);
  } else if (migrations->parsed()) {
    qfence::measure_migration_time(options);
  } else if (routes->parsed()) {
    qfence::measure_route_time(options);
  } else {
    qfence::measure_planning_time(options);
  }
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 2;
}

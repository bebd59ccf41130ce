#include "simulation/random_run.h"

#include <fmt/ranges.h>

#include "base/instrumentation.h"
#include "simulation/boot_storm_run.h"
#include "simulation/datastore_run.h"
#include "simulation/fast_fence_run.h"
#include "simulation/local_fault_run.h"
#include "simulation/nemesis.h"
#include "simulation/progress_checker.h"
#include "simulation/service_link_run.h"
#include "simulation/short_lease_progress.h"
#include "simulation/simulated_storage.h"
#include "simulation/violation.h"
#include "simulation/workload.h"

namespace qfence {
namespace {

// Only these seeds add a run with local faults, datastores or the commands for a fleet.
constexpr std::uint64_t kLocalFaultSeedInterval = 4;
constexpr std::uint64_t kServiceLinkSeedInterval = 2 * kLocalFaultSeedInterval;
constexpr std::size_t kMaxSmallHostCount = 9;

// Large clusters are rare because their cost grows with the square of their size.
std::size_t draw_host_count(Random& random) {
  const std::size_t permille = random.draw_index(1000);
  if (permille < 850) {
    return 3 + random.draw_index(3);
  }
  if (permille < 985) {
    return 6 + random.draw_index(4);
  }
  if (permille < 998) {
    return 10 + random.draw_index(11);
  }
  return permille == 998 ? 21 + random.draw_index(59) : 80;
}

SimulationOptions draw_options(std::uint64_t seed) {
  Random random(~seed);
  return {.seed = seed,
          .host_count = draw_host_count(random),
          .has_witness = random.draw_percent(20),
          .lease = random.draw_element<Duration>({3s, 8s, 8s, 8s, 45s}),
          .pauses_on_lease_loss = random.draw_percent(25),
          .uses_aggregated_rounds = random.draw_percent(30),
          .daemon = {
              .snapshot_entry_count = random.draw_element<std::size_t>({4, 30, 5000}),
              .max_fsync_time = random.draw_element<Duration>({2ms, 20ms, 200ms}),
              .rack_relays = random.draw_percent(50)
                                 ? RackRelayOptions{0, 1, random.draw_element<std::size_t>({2, 96})}
                                 : RackRelayOptions(),
              .pacing = random.draw_percent(50) ? PacingOptions{5ms} : PacingOptions()}};
}

SimulationOptions add_upgrade_or_links(SimulationOptions options) {
  const std::size_t percentile = Random(options.seed).draw_index(100);
  options.is_upgrade = percentile < 20;
  if (percentile >= 15 && percentile < 40) {
    options.link_count = 2;
    options.service_links = 0b01;
  }
  return options;
}

// Most of these have the shortest delay, which costs the least virtual time.
SimulationOptions add_short_lease(SimulationOptions options) {
  Random random(options.seed ^ 0x5107);
  using Timers = std::tuple<Duration, Duration, Duration>;
  std::tie(options.lease, options.failover_delay, options.device_countdown) =
      random.draw_element<Timers>({{10s, 4500ms, 1s},
                                   {10s, 4500ms, 1s},
                                   {16s, 4500ms, 1s},
                                   {12s, 4500ms, 0s},
                                   {16s, 4500ms, 3s},
                                   {20s, 10s, 0s},
                                   {20s, 10s, 3s},
                                   {45s, 10s, random.draw_element<Duration>({3s, 3s, 6s})}});
  options.pauses_on_lease_loss = true;
  const bool has_datastore = random.draw_percent(35);
  options.daemon.shard_count = random.draw_index(2) + (has_datastore ? 0 : 1);
  if (has_datastore) {
    options.datastore = random.draw_percent(40) ? make_nfs_spec() : make_rbd_spec();
  }
  return options;
}

// Snapshots, and entries of a few commands, then take the paths of large ones.
DaemonOptions add_background_tasks(DaemonOptions options, std::uint64_t seed) {
  Random random(seed ^ 0x7a5c);
  options.max_step_work_bytes = random.draw_element<std::size_t>({128, 400, 2000});
  options.max_uncompressed_request_bytes = options.max_step_work_bytes / 4;
  options.max_task_time = random.draw_element<Duration>({2ms, 20ms, 200ms});
  return options;
}

class RandomRun {
 public:
  explicit RandomRun(const SimulationOptions& options, WorkloadKind kind = WorkloadKind::kVms)
      : cluster_(options),
        environment_(cluster_.get_environment()),
        kind_(kind),
        workload_(cluster_, kind) {
    environment_.handle_storage_request =
        std::bind_front(&SimulatedStorage::handle_request, &storage_);
    environment_.trace_event(
        "run with lease_ms={} failover_delay_ms={} device_countdown_ms={} shards={} datastore={} "
        "upgrade={}",
        to_milliseconds(options.lease), to_milliseconds(options.failover_delay),
        to_milliseconds(options.device_countdown), options.daemon.shard_count,
        options.datastore ? options.datastore->name() : "none", options.is_upgrade);
  }

  void run_phases() {
    settle_cluster(cluster_, {}, "the start");
    require_change({}, workload_.make_inventory_command());
    settle_cluster(cluster_, {}, "the registration");
    if (cluster_.get_options().service_links.any()) {
      cluster_pb::Command command;  // The minimum, so that handovers overlap with other faults.
      command.mutable_update_settings()->mutable_settings()->set_service_link_timeout_ms(5000);
      require_change({}, command);
    }
    Nemesis nemesis(cluster_);
    if (kind_ == WorkloadKind::kSnapshots) {
      nemesis.prefer_delays();
    }
    storage_.set_fault_percent(environment_.random.draw_element<std::size_t>({0, 0, 5, 30}));
    inject_faults(nemesis);
    storage_.set_fault_percent(0);
    if (heal_faults(nemesis)) {
      lose_minority();
    }
    const Status status = cluster_.get_state().check_invariants();
    QFENCE_REQUIRE(status.has_value(), "P3: {}", status.error().message);
  }

  std::uint64_t get_fingerprint() {
    return environment_.random.draw_bits() ^ environment_.scheduler.count_tasks();
  }

 private:
  void inject_faults(Nemesis& nemesis) {
    Random& random = environment_.random;
    const SimulationOptions& options = cluster_.get_options();
    // A generation needs a few seconds without a fault.
    const Duration time_scale =
        options.failover_delay > 0s ? 2 * options.failover_delay : options.lease;
    const Duration max_step = time_scale / random.draw_element<int>({8, 16, 64});
    const std::size_t fault_percent =
        random.draw_element<std::size_t>({5, 15, 30}) / (options.failover_delay > 0s ? 2 : 1);
    for (int step = 0; step < 120; ++step) {
      if (random.draw_percent(fault_percent)) {
        nemesis.inject_fault();
      } else {
        workload_.submit_random_request();
      }
      // Short steps put a fault between the stages of the request before it.
      cluster_.advance_time(random.draw_duration(0s, random.draw_percent(25) ? 5ms : max_step));
    }
  }

  // Returns false if the remaining disks cannot elect a leader without an operator's override.
  bool heal_faults(Nemesis& nemesis) {
    environment_.trace_event("HEAL");
    nemesis.stop_faults();
    cluster_.advance_time(std::max(Duration(), nemesis.get_end_time() - environment_.get_time()));
    try {
      settle_cluster(cluster_, {}, "the heal");
      // A hung stop or a late packet of the fault phase can still cost a host its lease.
      cluster_.advance_time(
          2 * from_milliseconds(cluster_.get_state().get_data().metadata->longest_lease_ms));
      wait_for_requests();
      settle_cluster(cluster_, {}, "the heal");
    } catch (const OverrideRequired&) {
      if (nemesis.has_restored_old_disk() || !accept_bare_majority()) {
        QFENCE_PROBE("cold_start_needs_restore");
        return false;
      }
      QFENCE_PROBE("cold_start_overridden");
      settle_cluster(cluster_, {}, "the override");
      return false;
    }
    QFENCE_REQUIRE(
        cluster_.get_state().get_revision() >= environment_.requests.get_acknowledged_revision(),
        "P4: the log ends before an acknowledged revision");
    QFENCE_REQUIRE(cluster_.get_state().has_feature_version(kFeatureVersion),
                   "upgrade: every host is upgraded, but the cluster lacks feature_version={}",
                   kFeatureVersion);
    return true;
  }

  // A request whose proposal was lost is proposed again after the next election, until its timeout
  // of at most 60 s. It could otherwise retire, remove or add a host during the next phase.
  void wait_for_requests() {
    const auto is_idle = [&] {
      return std::ranges::all_of(environment_.daemons, [](const SimulatedDaemon* daemon) {
        const Node* node = daemon != nullptr ? daemon->find_node() : nullptr;
        return node == nullptr || node->get_status().pending_request_count == 0;
      });
    };
    QFENCE_REQUIRE(cluster_.run_until(is_idle, 61s), "P4: a request outlasts its timeout");
  }

  // Returns false if no majority has a usable disk.
  bool accept_bare_majority() {
    const auto get_raft = [&](HostId host) -> const RaftNode& {
      cluster_.get_host(host).start_processes();
      return cluster_.get_host(host).get_daemon().find_node()->get_raft();
    };
    const auto get_position = [&](HostId host) {
      return get_raft(host).get_latest_configuration().position;
    };
    // The newest configuration decides, also if it is not committed.
    const HostId newest_host = std::ranges::max(cluster_.get_voters(), {}, get_position);
    std::vector<HostId> usable_hosts =
        get_raft(newest_host).get_latest_configuration().configuration.voters;
    const std::size_t voter_count = usable_hosts.size();
    std::erase_if(usable_hosts, [&](HostId host) {
      return get_raft(host).get_status().trust == DiskTrust::kIncomplete;
    });
    if (2 * usable_hosts.size() <= voter_count) {
      return false;
    }
    cluster_.get_host(environment_.random.draw_element(usable_hosts))
        .get_daemon()
        .run_on_node([](Node& node, MonotonicTime now) {
          const Status status = node.accept_bare_majority(now);
          QFENCE_REQUIRE(status.has_value(), "progress: {}", status.error().message);
        });
    return true;
  }

  void lose_minority() {
    Random& random = environment_.random;
    wait_for_short_leases(cluster_);
    const std::vector<HostId> voters = cluster_.get_voters();
    const std::vector<HostId> lost =
        random.draw_subset(voters, 1 + random.draw_index((voters.size() - 1) / 2));
    const HostSet lost_set = make_host_set(lost);
    const ClusterState before = cluster_.get_state();
    const std::size_t kind = random.draw_index(4);
    submit_pending_requests(voters);
    environment_.trace_event("LOSE hosts {}, kind {}", lost, kind);
    if (kind == 0) {
      cluster_.partition_hosts(lost);
      if (random.draw_percent(50)) {
        cluster_.cut_storage(lost);
        require_early_fences(cluster_, lost);
      }
    } else if (kind == 1) {
      std::ranges::for_each(lost, [&](HostId host) { cluster_.get_host(host).cut_power(); });
      require_early_fences(cluster_, lost);
    } else {
      const HostSet senders = kind == 2 ? lost_set : ~lost_set;
      environment_.network.add_fault({.hosts = senders, .peers = ~senders, .is_one_way = true});
    }
    settle_cluster(cluster_, lost_set, "the loss of a minority");
    if (cluster_.get_state().get_settings().admission_control()) {
      cluster_pb::Command command;  // The inventory may exceed the remaining headroom.
      command.mutable_update_settings()->mutable_settings()->set_admission_control(false);
      require_change(lost_set, command);
    }
    if (const ResolvedRule* rule = cluster_.get_state().get_rule_set().find_rule("rule2");
        rule != nullptr && !rule->definition.tags().empty()) {
      cluster_pb::Command
          command;  // The inventory may give its tag to more VMs than it can separate.
      command.mutable_remove_rule()->set_name("rule2");
      require_change(lost_set, command);
    }
    require_change(lost_set, workload_.make_inventory_command());
    for (const Host& host : cluster_.get_state().get_hosts()) {
      // A delayed request may have added the host meanwhile.
      const Host* previous = before.find_host(host.id);
      QFENCE_REQUIRE(lost_set[host.id.get_value()] ||
                         (previous != nullptr ? host.incarnation == previous->incarnation
                                              : host.incarnation <= Incarnation(1)),
                     "cascade: healthy host {} was fenced", host.id);
    }
  }

  // The loss interrupts these. Unlike a random request, none changes the hosts that must survive.
  void submit_pending_requests(const std::vector<HostId>& voters) {
    std::size_t index = 0;
    for (const Vm& vm : cluster_.get_state().get_vms()) {
      if (index < voters.size()) {
        cluster_pb::Command command;
        command.mutable_enable_vm()->set_vm(vm.get_name());
        cluster_.submit_change(voters[index++], command);
      }
    }
  }

  void require_change(const HostSet& lost_hosts, const cluster_pb::Command& command) {
    std::vector<HostId> hosts = cluster_.get_voters();
    std::erase_if(hosts, [&](HostId host) { return lost_hosts[host.get_value()]; });
    cluster_.commit_change(environment_.random.draw_element(hosts), command);
  }

  SimulatedCluster cluster_;
  Environment& environment_;
  WorkloadKind kind_;
  Workload workload_;
  SimulatedStorage storage_{cluster_, cluster_.get_options().datastore.value_or(make_rbd_spec())};
};

std::uint64_t run_snapshots(const SimulationOptions& options) {
  RandomRun run(options, WorkloadKind::kSnapshots);
  run.run_phases();
  return run.get_fingerprint();
}

}  // namespace

RunResult run_seed(std::uint64_t seed, std::size_t host_count, RunSelection selection,
                   bool is_tracing) {
  SimulationOptions options = draw_options(seed);
  options.host_count = host_count == 0 ? options.host_count : host_count;
  options.is_tracing = is_tracing;
  if (selection == RunSelection::kBackgroundTasks) {
    options.daemon = add_background_tasks(options.daemon, seed);
  }
  if (is_tracing) {
    fmt::print("seed={} hosts={} witness={} lease_ms={} pause={} aggregated={} max_fsync_ms={}\n",
               seed, options.host_count, options.has_witness, to_milliseconds(options.lease),
               options.pauses_on_lease_loss, options.uses_aggregated_rounds,
               to_milliseconds(options.daemon.max_fsync_time));
  }
  try {
    if (selection == RunSelection::kSnapshots || selection == RunSelection::kServiceLinks) {
      return {options.host_count, "",
              selection == RunSelection::kSnapshots ? run_snapshots(options)
                                                    : run_service_link_faults(options)};
    }
    if (selection == RunSelection::kBootStorms) {
      return {options.host_count, "", run_boot_storm(options)};
    }
    if (selection == RunSelection::kFastFences) {
      const std::size_t count = std::min(options.host_count, kMaxSmallHostCount);
      return {count, "", run_fast_fence_faults(seed, count, is_tracing)};
    }
    const bool has_short_lease = selection == RunSelection::kShortLease || seed % 5 < 3;
    const SimulationOptions main_options = has_short_lease ? add_short_lease(options) : options;
    RandomRun run(add_upgrade_or_links(main_options));
    run.run_phases();
    if (selection != RunSelection::kAll) {
      return {options.host_count, "", run.get_fingerprint()};
    }
    // The other runs last for many leases, which costs minutes with many hosts and a long one.
    if (options.host_count <= kMaxSmallHostCount) {
      options = main_options;
    }
    if (seed % kLocalFaultSeedInterval == 1) {
      RandomRun(options, WorkloadKind::kFleet).run_phases();
    }
    if (seed % kServiceLinkSeedInterval == 7) {
      run_snapshots(options);
    }
    const bool has_local_faults = seed % kLocalFaultSeedInterval == 0;
    const bool has_datastores = seed % kLocalFaultSeedInterval == 2;
    const bool has_service_links = seed % kServiceLinkSeedInterval == 3;
    return {options.host_count, "",
            run.get_fingerprint() ^ (has_local_faults ? run_local_faults(options) : 0) ^
                (has_datastores ? run_datastore_faults(options) : 0) ^
                (has_service_links ? run_service_link_faults(options) : 0)};
  } catch (const std::exception& error) {
    return {options.host_count, error.what()};
  }
}

}  // namespace qfence

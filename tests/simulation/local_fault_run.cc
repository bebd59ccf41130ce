#include "simulation/local_fault_run.h"

#include "simulation/progress_checker.h"
#include "simulation/stability_checker.h"
#include "simulation/violation.h"

namespace qfence {
namespace {

constexpr std::size_t kVmsPerHost = 3;
constexpr std::size_t kHungLaunchCount = 9;  // More than a host launches concurrently.
constexpr Duration kIoDrainTime = 10s;       // The default of io_drain_ms.
constexpr Duration kCommitTime = 5s;         // For a few commits on the slowest simulated disks.

class LocalFaultRun {
 public:
  explicit LocalFaultRun(const SimulationOptions& options)
      : cluster_(options), environment_(cluster_.get_environment()), random_(environment_.random) {}

  std::uint64_t run_faults() {
    using Fault = void (LocalFaultRun::*)(const std::string&, StabilityChecker&);
    const std::vector<std::pair<const char*, Fault>> faults = {
        {"a hung start", &LocalFaultRun::hang_start},
        {"hung launches", &LocalFaultRun::hang_other_launches},
        {"a hung stop", &LocalFaultRun::hang_stop},
        {"a hung guest", &LocalFaultRun::hang_guest},
        {"a hung migration", &LocalFaultRun::hang_migration},
        {"a crash loop", &LocalFaultRun::crash_repeatedly},
        {"lost reports", &LocalFaultRun::drop_reports},
        {"an image lock", &LocalFaultRun::lock_disk},
        {"a changed shutdown timeout", &LocalFaultRun::change_shutdown_timeout},
        {"a changed definition", &LocalFaultRun::change_definition},
        {"a hung hypervisor", &LocalFaultRun::hang_hypervisor},
        {"restarts during a fence", &LocalFaultRun::restart_daemons_during_fence},
        {"a reboot while disarmed", &LocalFaultRun::reboot_disarmed_host},
        {"an early arm", &LocalFaultRun::arm_before_link_returns},
        {"an uneven stall", &LocalFaultRun::stall_network},
        {"a full state disk", &LocalFaultRun::fill_state_disk}};
    settle_cluster(cluster_, {}, "the start");
    add_vms();
    for (const auto& [cause, inject_fault] : random_.draw_subset(faults, 2)) {
      const std::string vm = random_.draw_element(names_);
      environment_.trace_event("FAULT {}: {}", cause, vm);
      StabilityChecker checker(cluster_);
      (this->*inject_fault)(vm, checker);
      environment_.vm_faults.clear();
      settle_cluster(cluster_, {}, cause);
      QFENCE_REQUIRE(cluster_.get_state().count_vms(VmState::kError) == 0,
                     "P3: {} left a VM in the error state", cause);
      checker.require_stability(cause);
    }
    return random_.draw_bits() ^ environment_.scheduler.count_tasks();
  }

 private:
  void add_vms() {
    const SimulationOptions& options = cluster_.get_options();
    cluster_pb::Command command;
    const std::size_t vm_count = kVmsPerHost * (options.host_count - (options.has_witness ? 1 : 0));
    for (std::size_t index = 1; index <= vm_count; ++index) {
      names_.push_back(fmt::format("vm{}", index));
      cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
          make_vm_spec(names_.back(), 512);
      spec.add_initial_hosts("all");
      spec.set_libvirt_xml("<domain/>");
      spec.set_storage_enforces_epochs(options.pauses_on_lease_loss || random_.draw_percent(50));
      spec.set_max_restart(2);  // One for each crash that this run injects.
      spec.set_max_relocate(0);
    }
    execute_command(command);
    settle_cluster(cluster_, {}, "the registration");
  }

  void hang_start(const std::string& vm, StabilityChecker& checker) {
    environment_.vm_faults[vm] = {.hangs_launch = true, .survives_kill = random_.draw_percent(50)};
    crash_vm(vm, checker);
    cluster_.advance_time(random_.draw_duration(60s, 200s));
    QFENCE_REQUIRE(!environment_.vm_faults[vm].survives_kill || get_vm(vm).is_overdue(),
                   "report: the hung start of {} is not reported", vm);
  }

  void hang_other_launches(const std::string& vm, StabilityChecker& checker) {
    const bool survives_kill = random_.draw_percent(50);
    std::vector<cluster_pb::Command> removals;
    cluster_pb::Command command;
    for (std::size_t index = 1; index <= kHungLaunchCount; ++index) {
      cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
          make_vm_spec(fmt::format("hung{}", index), 512);
      spec.set_priority(900);
      spec.set_storage_enforces_epochs(true);
      spec.add_initial_hosts(make_host_spec(get_vm(vm).host).name());
      environment_.vm_faults[spec.name()] = {.hangs_launch = true, .survives_kill = survives_kill};
      removals.emplace_back().mutable_remove_vm()->set_vm(spec.name());
    }
    execute_command(command);
    crash_vm(vm, checker);
    require_writer(vm, true, kP3Limit, "P3: hung launches block");
    std::ranges::for_each(removals, std::bind_front(&LocalFaultRun::execute_command, this));
  }

  void hang_stop(const std::string& vm, StabilityChecker& checker) {
    checker.exempt_vm(vm);
    if (cluster_.get_state().get_vm_ids(get_vm(vm).host).size() == 1) {
      checker.exempt_host(get_vm(vm).host);  // Its reset recovers one VM and stops none.
    }
    environment_.vm_faults[vm] = {.ignores_shutdown = true, .survives_kill = true};
    cluster_pb::Command command;
    command.mutable_relocate_vm()->set_vm(vm);
    execute_command(command);
    cluster_.advance_time(random_.draw_duration(60s, 200s));
    QFENCE_REQUIRE(get_vm(vm).state != VmState::kStopping || get_vm(vm).is_overdue() ||
                       cluster_.get_state().find_host(get_vm(vm).host)->state != HostState::kOnline,
                   "report: the hung stop of {} is not reported", vm);
  }

  // It is restarted once, and not again within guest_restart_interval_ms.
  void hang_guest(const std::string& vm, StabilityChecker& checker) {
    checker.exempt_vm(vm);
    const std::size_t writer_count = environment_.writes.get_writers(vm).size();
    for (int count = 0; count < 3; ++count) {
      cluster_.get_host(get_vm(vm).host).get_watchdog().hang_guest(get_vm(vm).id);
      require_writer(vm, true, kP3Limit, "P3: a hang keeps down");
      cluster_.advance_time(random_.draw_duration(1s, 60s));
    }
    const std::size_t restart_count = environment_.writes.get_writers(vm).size() - writer_count;
    QFENCE_REQUIRE(restart_count == 1, "progress: the hung guest {} was restarted {} times", vm,
                   restart_count);
  }

  // The source must keep running.
  void hang_migration(const std::string& vm, StabilityChecker& /*checker*/) {
    const Duration timeout = random_.draw_duration(kCommitTime, 30s);
    environment_.vm_faults[vm] = {.hangs_transfer = true};
    cluster_pb::Command command;
    command.mutable_update_settings()->mutable_settings()->set_migration_timeout_ms(
        to_milliseconds(timeout));
    execute_command(command);
    command.mutable_migrate_vm()->set_vm(vm);
    execute_command(command);
    const auto has_ended = [&] { return get_vm(vm).state == VmState::kRunning; };
    QFENCE_REQUIRE(!cluster_.run_until(has_ended, timeout - kCommitTime),
                   "progress: the migration of {} is aborted before migration_timeout_ms", vm);
    QFENCE_REQUIRE(cluster_.run_until(has_ended, kIoDrainTime + 2 * kCommitTime),
                   "progress: the migration of {} outlasts migration_timeout_ms", vm);
  }

  // A new VM gets max_restart + 1 starts on each of max_relocate + 1 hosts, and then none until it
  // is enabled again.
  void crash_repeatedly(const std::string& /*vm*/, StabilityChecker& checker) {
    cluster_pb::VmSpec spec = make_vm_spec("crashing", 512);
    spec.set_storage_enforces_epochs(true);
    spec.set_max_restart(random_.draw_index(3));
    spec.set_max_relocate(random_.draw_index(2));
    const std::string& vm = spec.name();
    cluster_pb::Command command;
    *command.mutable_apply_vms()->add_vms() = spec;
    execute_command(command);
    const std::uint32_t start_count = (spec.max_restart() + 1) * (spec.max_relocate() + 1);
    for (std::uint32_t count = 0; count < start_count; ++count) {
      require_writer(vm, true, kP3Limit, "P3: a crash within the restart limits stops");
      cluster_.advance_time(random_.draw_duration(0s, 1s));
      crash_vm(vm, checker);
    }
    cluster_.advance_time(2 * kCommitTime);
    QFENCE_REQUIRE(get_vm(vm).state == VmState::kError &&
                       environment_.writes.get_writers(vm).size() == start_count,
                   "report: {} is {} after {} crashes; expected the error state", vm,
                   get_state_name(get_vm(vm).state), start_count);
    command.mutable_enable_vm()->set_vm(vm);
    execute_command(command);
    require_writer(vm, true, kCommitTime, "progress: enabling does not start");
    command.mutable_remove_vm()->set_vm(vm);
    execute_command(command);
  }

  // Some followers confirm no stop. If they are most of the hosts, the cause is a common one and
  // none may be revoked. Otherwise some must be, but only up to the rate limit.
  void drop_reports(const std::string& /*vm*/, StabilityChecker& checker) {
    const ClusterState before = cluster_.get_state();
    const HostId leader = cluster_.find_leader();
    const std::size_t host_count = before.get_hosts().size();
    std::vector<HostId> hosts = cluster_.get_voters();
    std::erase_if(hosts,
                  [&](HostId id) { return id == leader || before.get_vm_ids(id).size() < 2; });
    hosts = random_.draw_subset(hosts, 1 + random_.draw_index(host_count));
    std::vector<cluster_pb::Command> restarts;
    for (const HostId id : hosts) {
      const std::string& vm = before.find_vm(before.get_vm_ids(id).front())->get_name();
      redefine_vm(vm, [](auto& spec) { spec.set_shutdown_timeout_ms(1000); });
      checker.exempt_vm(vm);
      restarts.emplace_back().mutable_restart_vm()->set_vm(vm);
    }
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      cluster_.get_host(hosts[index]).get_daemon().set_drops_proposals(true);
      cluster_.submit_change(leader, restarts[index]);
    }
    cluster_.advance_time(60s);
    std::size_t revoked_count = 0;
    for (const HostId id : hosts) {
      cluster_.get_host(id).get_daemon().set_drops_proposals(false);
      if (cluster_.get_state().find_host(id)->state != HostState::kOnline) {
        checker.exempt_host(id);
        ++revoked_count;
      }
    }
    const std::size_t limit = std::max<std::size_t>(2, host_count / 20);
    const std::size_t expected_count =
        2 * hosts.size() > host_count ? 0 : std::min(hosts.size(), limit);
    QFENCE_REQUIRE(revoked_count == expected_count,
                   "cascade: the lost reports of {} hosts revoked {}; expected {}", hosts.size(),
                   revoked_count, expected_count);
  }

  void lock_disk(const std::string& vm, StabilityChecker& checker) {
    environment_.vm_faults[vm] = {.is_disk_locked = true};
    crash_vm(vm, checker);
    cluster_.advance_time(random_.draw_duration(20s, 100s));
    environment_.vm_faults.clear();
    require_writer(vm, true, kCommitTime, "P3: the released lock still delays");
  }

  // The timeout changes before or during the shutdown of a guest that ignores it.
  void change_shutdown_timeout(const std::string& vm, StabilityChecker& checker) {
    checker.exempt_vm(vm);
    environment_.vm_faults[vm] = {.ignores_shutdown = true};
    const auto set_timeout = [&](Duration timeout) {
      redefine_vm(vm, [&](auto& spec) { spec.set_shutdown_timeout_ms(to_milliseconds(timeout)); });
    };
    set_timeout(10min);
    cluster_pb::Command command;
    command.mutable_disable_vm()->set_vm(vm);
    execute_command(command);
    cluster_.advance_time(random_.draw_duration(0s, 100s));
    require_writer(vm, true, 0s, "cascade: a kill before the shutdown timeout stopped");
    if (random_.draw_percent(50)) {
      set_timeout(0s);
    } else {
      command.mutable_disable_vm()->set_force(true);
      execute_command(command);
    }
    require_writer(vm, false, kCommitTime, "progress: neither the timeout nor force stops");
    set_timeout(30s);
    command.mutable_enable_vm()->set_vm(vm);
    execute_command(command);
  }

  void change_definition(const std::string& vm, StabilityChecker& /*checker*/) {
    redefine_vm(vm, [&](cluster_pb::VmSpec& spec) {
      spec.set_memory_mib(256U << random_.draw_index(3));
      spec.set_priority(random_.draw_index(1001));
      spec.set_live_migration(random_.draw_percent(50));
    });
    cluster_.advance_time(random_.draw_duration(0s, 30s));
  }

  // The VM crashes there before or after the host notices the hang, and must move within P3.
  void hang_hypervisor(const std::string& vm, StabilityChecker& checker) {
    SimulatedHost& host = cluster_.get_host(get_vm(vm).host);
    const auto report_status = [&host](bool is_responsive) {
      host.get_daemon().run_on_node([is_responsive](Node& node, MonotonicTime) {
        node.handle_hypervisor_status({.is_responsive = is_responsive});
      });
    };
    host.get_watchdog().set_hypervisor_hung(true);
    environment_.scheduler.schedule_task(10s, [=] { report_status(false); });
    cluster_.advance_time(random_.draw_duration(0s, 20s));
    crash_vm(vm, checker);
    require_writer(vm, true, kP3Limit, "P3: a hung hypervisor delays");
    cluster_.advance_time(10s);
    host.get_watchdog().set_hypervisor_hung(false);
    report_status(true);
    const auto is_reported = [&] {
      return std::ranges::none_of(cluster_.get_state().get_hosts(),
                                  &Host::is_hypervisor_unresponsive);
    };
    QFENCE_REQUIRE(cluster_.run_until(is_reported, kCommitTime),
                   "report: a hypervisor that answers again still counts as unresponsive");
  }

  // Every write of one host fails for a while, during which the log grows.
  void fill_state_disk(const std::string& vm, StabilityChecker& checker) {
    const Duration duration = random_.draw_duration(20s, 150s);
    cluster_.get_host(get_vm(vm).host).get_daemon().stall_disk(duration);
    const TrueTime end_time = environment_.get_time() + duration;
    cluster_pb::Command command;
    command.mutable_undrain_host()->set_host(make_host_spec(get_vm(vm).host).name());
    while (environment_.get_time() < end_time) {
      cluster_.submit_change(random_.draw_element(cluster_.get_voters()), command);
      cluster_.advance_time(5s);
    }
    checker.require_stability("a full state disk");
  }

  // One daemon after the other restarts, until the host that lost power is fenced.
  void restart_daemons_during_fence(const std::string& vm, StabilityChecker& checker) {
    const HostId victim = get_vm(vm).host;
    const Duration lease = cluster_.get_options().lease;
    checker.exempt_host(victim);
    cluster_.advance_time(lease);  // The record of a first daemon assumes a grant.
    cluster_.get_host(victim).cut_power();
    const TrueTime deadline = environment_.get_time() + lease + 2 * kCommitTime;
    while (cluster_.get_state().find_host(victim)->state != HostState::kFenced) {
      QFENCE_REQUIRE(environment_.get_time() < deadline,
                     "P3: restarts of daemons postpone the fence of host {}", victim);
      // An election would add a time of its own, and a restart during a write needs a recovery.
      const HostId id = random_.draw_element(cluster_.get_voters());
      SimulatedHost& host = cluster_.get_host(id);
      const HostId leader = cluster_.find_leader();
      if (id != victim && leader.is_set() && id != leader && host.is_recovered()) {
        host.get_daemon().kill_process();
        cluster_.advance_time(random_.draw_duration(1ms, 300ms));
        host.start_processes();
      }
      cluster_.advance_time(1s);
    }
    cluster_.get_host(victim).start_processes();
  }

  void reboot_disarmed_host(const std::string& vm, StabilityChecker& checker) {
    const HostId id = get_vm(vm).host;
    const Incarnation incarnation = cluster_.get_state().find_host(id)->incarnation;
    checker.exempt_host(id);
    set_disarmed(true);
    cluster_.get_host(id).cut_power();
    cluster_.advance_time(random_.draw_duration(1s, 60s));
    cluster_.get_host(id).start_processes();
    const auto has_rejoined = [&] {
      return cluster_.get_state().find_host(id)->incarnation > incarnation;
    };
    QFENCE_REQUIRE(cluster_.run_until(has_rejoined, kP3Limit),
                   "P3: host {} cannot rejoin the disarmed cluster", id);
    require_writer(vm, true, kP3Limit, "P3: a reboot while disarmed stops");
    set_disarmed(false);
  }

  void arm_before_link_returns(const std::string& vm, StabilityChecker& /*checker*/) {
    const HostId id = get_vm(vm).host;
    set_disarmed(true);
    cluster_.partition_hosts({id});
    cluster_.advance_time(2 * cluster_.get_options().lease + kCommitTime);
    cluster_pb::Command command;
    command.mutable_arm();
    cluster_.submit_change(cluster_.find_leader(), command);
    cluster_.advance_time(random_.draw_duration(1s, 60s));
    cluster_.heal_network();
    cluster_.advance_time(cluster_.get_options().lease + kCommitTime);
  }

  // The host of `vm` returns up to 20 s after the others. Only pause mode promises to keep its VMs.
  void stall_network(const std::string& vm, StabilityChecker& checker) {
    if (!cluster_.get_options().pauses_on_lease_loss) {
      return;
    }
    std::ranges::for_each(names_, std::bind_front(&StabilityChecker::exempt_vm, &checker));
    const Duration duration = random_.draw_duration(5s, 200s);
    const Duration lag = random_.draw_duration(0s, 20s);
    const TrueTime end_time = environment_.get_time() + duration;
    environment_.network.add_fault(
        {.hosts = make_host_set(cluster_.get_voters()), .end_time = end_time});
    environment_.network.add_fault(
        {.hosts = make_host_set({get_vm(vm).host}), .end_time = end_time + lag});
    cluster_.advance_time(duration + lag);
    require_writer(vm, true, 2s, "progress: the end of a stall does not resume");
    cluster_.advance_time(kCommitTime);
  }

  // Returns once every host has confirmed it.
  void set_disarmed(bool is_disarmed) {
    cluster_pb::Command command;
    if (is_disarmed) {
      command.mutable_disarm();
    } else {
      command.mutable_arm();
    }
    execute_command(command);
    cluster_.advance_time(kCommitTime);
  }

  const Vm& get_vm(const std::string& name) { return *cluster_.get_state().find_vm(name); }

  void crash_vm(const std::string& vm, StabilityChecker& checker) {
    checker.exempt_vm(vm);
    cluster_.get_host(get_vm(vm).host).get_watchdog().crash_vm(get_vm(vm).id);
  }

  void redefine_vm(const std::string& vm, const std::function<void(cluster_pb::VmSpec&)>& modify) {
    cluster_pb::Command command;
    modify(*command.mutable_apply_vms()->add_vms() = get_vm(vm).get_latest_spec().make_message());
    execute_command(command);
  }

  void execute_command(const cluster_pb::Command& command) {
    cluster_.commit_change(random_.draw_element(cluster_.get_voters()), command);
  }

  void require_writer(const std::string& vm, bool is_expected, Duration timeout,
                      std::string_view violation) {
    const auto has_expected_writer = [&] {
      return (environment_.writes.find_active_writer(vm) != nullptr) == is_expected;
    };
    QFENCE_REQUIRE(cluster_.run_until(has_expected_writer, timeout), "{} {} (timeout {} ms)",
                   violation, vm, to_milliseconds(timeout));
  }

  SimulatedCluster cluster_;
  Environment& environment_;
  Random& random_;
  std::vector<std::string> names_;
};

}  // namespace

std::uint64_t run_local_faults(const SimulationOptions& options) {
  return LocalFaultRun(options).run_faults();
}

}  // namespace qfence

#include "simulation/nemesis.h"

#include <fmt/ranges.h>

#include "core/agent/vm_agent.h"
#include "core/raft/quorum.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxAddedHostCount = 4;

}  // namespace

Nemesis::Nemesis(SimulatedCluster& cluster)
    : cluster_(cluster), environment_(cluster.get_environment()), random_(environment_.random) {
  const std::vector<FaultKind> kinds = {{"partition", &Nemesis::partition_hosts},
                                        {"partition", &Nemesis::partition_hosts},
                                        {"partial partition", &Nemesis::cut_some_paths},
                                        {"partial partition", &Nemesis::cut_some_paths},
                                        {"blackout", &Nemesis::black_out_hosts},
                                        {"degrade", &Nemesis::degrade_links},
                                        {"power loss", &Nemesis::cut_power},
                                        {"kill daemon", &Nemesis::kill_daemons},
                                        {"kill watchdog", &Nemesis::kill_watchdogs},
                                        {"replace disk", &Nemesis::replace_disks},
                                        {"pause", &Nemesis::pause_processes},
                                        {"stall disk", &Nemesis::stall_disks},
                                        {"stall and restart", &Nemesis::restart_on_stalled_disks},
                                        {"cut storage", &Nemesis::cut_storage},
                                        {"crash VM", &Nemesis::crash_vms},
                                        {"hang VM operations", &Nemesis::hang_vm_operations},
                                        {"shut down", &Nemesis::shut_down_host},
                                        {"add host", &Nemesis::add_hosts},
                                        {"remove host", &Nemesis::remove_host},
                                        {"rotate keys", &Nemesis::rotate_keys},
                                        {"change lease", &Nemesis::change_lease},
                                        {"disarm", &Nemesis::disarm_cluster}};
  kinds_ = random_.draw_subset(kinds,
                               2 + random_.draw_index(random_.draw_percent(70) ? 5 : kinds.size()));
  if (cluster.get_options().link_count > 1) {
    kinds_.push_back({"cut one link", &Nemesis::cut_one_link});
  }
  if (cluster.get_options().is_upgrade) {
    kinds_.push_back({"upgrade", &Nemesis::upgrade_hosts});
  }
  if (cluster.get_options().failover_delay > 0s) {
    add_short_lease_faults();
  }
  for (const HostId host : cluster.get_voters()) {
    old_disks_[host] = cluster.get_host(host).get_daemon().get_disk();
  }
}

void Nemesis::prefer_delays() {
  kinds_.insert(kinds_.end(), 1 + kinds_.size() / 2, {"degrade", &Nemesis::degrade_links});
  kinds_.push_back({"delay launch", &Nemesis::delay_launch});
}

Duration Nemesis::draw_duration() {
  if (cluster_.get_options().failover_delay > 0s && random_.draw_percent(70)) {
    return draw_duration_near_timer();
  }
  const Duration lease = cluster_.get_options().lease;
  const auto [minimum, maximum] = random_.draw_element<std::pair<Duration, Duration>>(
      {{1ms, 200ms}, {200ms, lease / 2}, {lease * 3 / 4, lease + 1s}, {lease, 3 * lease}});
  return random_.draw_duration(minimum, maximum);
}

void Nemesis::inject_fault() {
  const Duration duration = draw_duration();
  const FaultKind kind = random_.draw_element(kinds_);
  const std::vector<HostId> hosts = draw_hosts();
  environment_.trace_event("FAULT {}: hosts {} for {} ms", kind.name, hosts,
                           to_milliseconds(duration));
  (this->*kind.inject)(hosts, duration);
  if (random_.draw_percent(20)) {
    old_disks_[hosts.front()] = cluster_.get_host(hosts.front()).get_daemon().get_disk();
  }
}

void Nemesis::stop_faults() {
  upgrade_hosts(cluster_.get_voters(), 0s);
  is_stopped_ = true;
  cluster_.heal_network();
  environment_.slots.set_rollback_percent(0);
  environment_.hung_operation_percent = 0;
  for (const HostId host : cluster_.get_voters()) {
    cluster_.get_host(host).get_daemon().set_storage_health(true);
  }
}

std::vector<HostId> Nemesis::draw_hosts() {
  const std::vector<HostId> voters = cluster_.get_voters();
  const std::size_t count =
      random_.draw_element<std::size_t>({1, 1, 1, (voters.size() + 3) / 4, voters.size() / 2,
                                         1 + random_.draw_index(voters.size()), voters.size()});
  std::vector<HostId> hosts = random_.draw_subset(voters, std::max<std::size_t>(count, 1));
  const HostId leader = cluster_.find_leader();
  if (leader.is_set() && std::ranges::count(hosts, leader) == 0 && random_.draw_percent(30)) {
    hosts.front() = leader;
  }
  return hosts;
}

void Nemesis::partition_hosts(const std::vector<HostId>& hosts, Duration duration) {
  cluster_.partition_hosts(hosts, duration);
}

void Nemesis::cut_some_paths(const std::vector<HostId>& hosts, Duration duration) {
  NetworkFault fault{
      .hosts = make_host_set(hosts),
      .peers = random_.draw_percent(30) ? ~make_host_set(hosts) : make_host_set(draw_hosts()),
      .is_one_way = random_.draw_percent(50),
      .end_time = environment_.get_time() + duration};
  if (random_.draw_percent(50)) {
    std::swap(fault.hosts, fault.peers);
  }
  environment_.network.add_fault(fault);
}

void Nemesis::black_out_hosts(const std::vector<HostId>& hosts, Duration duration) {
  environment_.network.add_fault(
      {.hosts = make_host_set(hosts), .end_time = environment_.get_time() + duration});
}

void Nemesis::degrade_links(const std::vector<HostId>& hosts, Duration duration) {
  const Duration maximum =
      random_.draw_element<Duration>({20ms, 500ms, cluster_.get_options().lease / 3});
  environment_.network.add_fault(
      {.hosts = make_host_set(hosts),
       .loss_percent = random_.draw_element<std::size_t>({0, 10, 30, 70}),
       .duplicate_percent = random_.draw_element<std::size_t>({0, 5, 20}),
       .delay = random_.draw_duration(0s, maximum),
       .jitter = random_.draw_duration(0s, maximum),
       .end_time = environment_.get_time() + duration});
}

void Nemesis::cut_one_link(const std::vector<HostId>& hosts, Duration duration) {
  environment_.network.add_fault(
      {.hosts = make_host_set(hosts),
       .is_one_way = random_.draw_percent(30),
       .end_time = environment_.get_time() + 4 * duration,
       .links = 1U << random_.draw_index(cluster_.get_options().link_count)});
}

void Nemesis::cut_power(const std::vector<HostId>& hosts, Duration duration) {
  for (const HostId host : hosts) {
    cluster_.get_host(host).cut_power();
    schedule_restart(host, duration);
  }
}

void Nemesis::kill_daemons(const std::vector<HostId>& hosts, Duration duration) {
  for (const HostId host : hosts) {
    cluster_.get_host(host).get_daemon().kill_process();
    schedule_restart(host, duration);
  }
}

void Nemesis::kill_watchdogs(const std::vector<HostId>& hosts, Duration duration) {
  for (const HostId host : hosts) {
    cluster_.get_host(host).kill_watchdog();
    schedule_restart(host, duration);
  }
}

void Nemesis::replace_disks(const std::vector<HostId>& hosts, Duration duration) {
  for (const HostId id : hosts) {
    if (!can_damage_disk()) {
      return;
    }
    SimulatedHost& host = cluster_.get_host(id);
    if (random_.draw_percent(70)) {
      host.cut_power();
    }
    host.get_daemon().kill_process();
    host.get_daemon().get_disk() = random_.draw_percent(70) && can_restore_disk(old_disks_[id])
                                       ? old_disks_[id]
                                       : StoredState();
    environment_.trace_event("host {} gets a disk with {} entries", id,
                             host.get_daemon().get_disk().entries.size());
    has_restored_old_disk_ |= host.get_daemon().get_disk().snapshot != nullptr;
    damaged_hosts_.insert(id);
    schedule_restart(id, duration);
  }
}

// A cold-start quorum and a commit majority must share a voter whose disk is intact.
bool Nemesis::can_damage_disk() {
  std::erase_if(damaged_hosts_,
                [&](HostId host) { return cluster_.get_host(host).is_recovered(); });
  const std::size_t voter_count = cluster_.get_voters().size();
  return voter_count >= 3 &&
         damaged_hosts_.size() < std::max<std::size_t>(1, (voter_count - 1) / 4);
}

// Each change of the voters that is in progress, or that a stale disk predates, lowers the
// tolerance by one.
bool Nemesis::can_restore_disk(const StoredState& disk) {
  const RaftNode raft({.self = HostId(1)}, disk, std::nullopt, MonotonicTime());
  const std::vector<HostId> voters = cluster_.get_voters();
  std::vector<HostId> changed_voters;
  std::ranges::set_symmetric_difference(raft.get_latest_configuration().configuration.voters,
                                        voters, std::back_inserter(changed_voters));
  const std::size_t tolerated_count = QuorumCounter(voters.size()).get_tolerated_stale_count();
  const bool is_changing = environment_.requests.get_commit_voter_count() != voters.size();
  return damaged_hosts_.size() + changed_voters.size() + (is_changing ? 1 : 0) < tolerated_count;
}

void Nemesis::pause_processes(const std::vector<HostId>& hosts, Duration duration) {
  const std::size_t target = random_.draw_index(4);
  for (const HostId id : hosts) {
    SimulatedHost& host = cluster_.get_host(id);
    if (target == 0) {
      host.get_daemon().pause_node_thread(duration);
    }
    if (target == 1 || target == 3) {
      host.get_daemon().pause_process(duration);
    }
    if (target == 2 || target == 3) {
      host.get_watchdog().pause_process(duration);
    }
  }
  end_time_ = std::max(end_time_, environment_.get_time() + duration);
}

void Nemesis::stall_disks(const std::vector<HostId>& hosts, Duration duration) {
  for (const HostId host : hosts) {
    cluster_.get_host(host).get_daemon().stall_disk(duration);
  }
  end_time_ = std::max(end_time_, environment_.get_time() + duration);
}

// The daemons apply a change that they never store, and restart without it as another host fails.
// That host cannot reach one of its peers, so its lease depends on their grants.
void Nemesis::restart_on_stalled_disks(const std::vector<HostId>& hosts, Duration duration) {
  stall_disks(hosts, duration);
  const auto change = random_.draw_element<Fault>({&Nemesis::change_lease, &Nemesis::change_lease,
                                                   &Nemesis::add_hosts, &Nemesis::remove_host,
                                                   &Nemesis::disarm_cluster});
  (this->*change)(draw_hosts(), duration / 2);
  const std::vector<HostId> endpoints = random_.draw_subset(cluster_.get_voters(), 2);
  environment_.network.add_fault({.hosts = make_host_set({endpoints.front()}),
                                  .peers = make_host_set({endpoints.back()}),
                                  .end_time = environment_.get_time() + duration});
  const auto failure =
      random_.draw_element<Fault>({&Nemesis::cut_power, &Nemesis::partition_hosts});
  schedule_task(duration, [this, hosts, failure, victim = endpoints.front()] {
    environment_.trace_event("the daemons of hosts {} are killed, and host {} fails", hosts,
                             victim);
    kill_daemons(hosts, 1ms);
    (this->*failure)({victim}, 3 * cluster_.get_options().lease);
  });
}

void Nemesis::cut_storage(const std::vector<HostId>& hosts, Duration duration) {
  cluster_.cut_storage(hosts, duration);
  for (const HostId host : hosts) {
    SimulatedDaemon& daemon = cluster_.get_host(host).get_daemon();
    daemon.set_storage_health(false);
    schedule_task(duration, [&daemon] { daemon.set_storage_health(true); });
  }
}

void Nemesis::crash_vms(const std::vector<HostId>& hosts, Duration) {
  for (const HostId host : hosts) {
    cluster_.get_host(host).get_watchdog().crash_vm();
  }
}

void Nemesis::hang_vm_operations(const std::vector<HostId>&, Duration) {
  environment_.hung_operation_percent = random_.draw_element<std::size_t>({0, 10, 50});
}

// A guest runs after its launch has timed out, and switches its disk before the kill takes effect.
void Nemesis::delay_launch(const std::vector<HostId>& hosts, Duration) {
  const ClusterState& state = cluster_.get_state();
  const std::vector<VmId>& vms = state.get_vm_ids(hosts.front());
  if (vms.empty()) {
    return;
  }
  const VmId vm = random_.draw_element(vms);
  VmFault& fault = environment_.vm_faults[state.find_vm(vm)->get_name()];
  SimulatedWatchdog& watchdog = cluster_.get_host(hosts.front()).get_watchdog();
  fault = {.hangs_launch = true, .survives_kill = true};
  watchdog.crash_vm(vm);
  const Duration delay = kLaunchTimeout + random_.draw_duration(0s, 12s);
  Scheduler& scheduler = environment_.scheduler;
  scheduler.schedule_task(delay, [&fault] { fault.hangs_launch = false; });
  scheduler.schedule_task(delay + 1s, [&fault, &watchdog] {
    watchdog.snapshot_guest();
    fault.survives_kill = false;
  });
  end_time_ = std::max(end_time_, environment_.get_time() + delay + 1s);
}

void Nemesis::shut_down_host(const std::vector<HostId>& hosts, Duration duration) {
  SimulatedHost& host = cluster_.get_host(hosts.front());
  host.get_daemon().run_on_node([](Node& node, MonotonicTime) { node.begin_host_shutdown(); });
  environment_.scheduler.schedule_task(duration / 2, [&host] { host.cut_power(); });
  schedule_restart(hosts.front(), duration);
  end_time_ = std::max(end_time_, environment_.get_time() + duration / 2);
}

void Nemesis::add_hosts(const std::vector<HostId>&, Duration duration) {
  for (const Duration delay : {Duration(), duration / 8}) {
    if (added_host_count_ == kMaxAddedHostCount) {
      return;
    }
    cluster_pb::Command command;
    *command.mutable_add_host()->mutable_host() =
        make_host_spec(HostId(cluster_.get_options().host_count + ++added_host_count_),
                       cluster_.get_options().link_count);
    schedule_task(delay, [this, command] { submit_command(command); });
    schedule_task(delay + duration / 16, [this, name = command.add_host().host().name()] {
      if (const Host* host = cluster_.get_state().find_host(name)) {
        cluster_.get_host(host->id).start_processes();
      }
    });
  }
}

void Nemesis::remove_host(const std::vector<HostId>& hosts, Duration duration) {
  const Host* host = cluster_.get_state().find_host(hosts.front());
  if (host == nullptr || cluster_.get_options().host_count < 3 + ++removed_host_count_) {
    return;
  }
  std::vector<cluster_pb::Command> commands(3);
  commands[0].mutable_drain_host()->set_host(host->get_name());
  commands[0].mutable_drain_host()->set_force(cluster_.get_state().has_feature_version(3));
  commands[1].mutable_retire_host()->set_host(host->get_name());
  commands[2].mutable_remove_host()->set_host(host->get_name());
  for (int step = 0; step < 9; ++step) {
    schedule_task(duration * step / 4,
                  [this, command = commands[step % 3]] { submit_command(command); });
  }
}

// Unlike the CLI, it waits for no host to learn a key before the key's activation.
void Nemesis::rotate_keys(const std::vector<HostId>&, Duration duration) {
  for (const Duration delay : {Duration(), duration / 8}) {
    schedule_task(delay, [this] {
      for (const HostId id : cluster_.get_voters()) {
        const cluster_pb::HostSpec& spec = *cluster_.get_state().find_host(id)->spec;
        cluster_pb::Command command;
        command.mutable_set_host_credentials()->set_host(spec.name());
        command.mutable_set_host_credentials()->set_credentials(spec.credentials() + "k");
        submit_command(command);
      }
    });
  }
}

void Nemesis::change_lease(const std::vector<HostId>&, Duration) {
  cluster_pb::Command command;
  // The leader cannot refuse a lease that is too short for the device of a host that is down.
  command.mutable_set_lease()->set_lease_ms(
      std::max(random_.draw_element<std::int64_t>({3000, 8000, 20000}),
               to_milliseconds(get_min_lease(cluster_.get_options().device_countdown))));
  submit_command(command);
}

void Nemesis::disarm_cluster(const std::vector<HostId>&, Duration duration) {
  if (has_confirmed_off_) {
    return;
  }
  has_disarmed_ = true;
  cluster_pb::Command command;
  command.mutable_disarm();
  submit_command(command);
  command.mutable_arm();
  schedule_task(duration, [this, command] { submit_command(command); });
}

void Nemesis::upgrade_hosts(const std::vector<HostId>& hosts, Duration duration) {
  for (const HostId host : hosts) {
    if (environment_.outdated_hosts[host.get_value()]) {
      environment_.outdated_hosts.reset(host.get_value());
      kill_daemons({host}, duration / 8);
    }
  }
}

void Nemesis::submit_command(const cluster_pb::Command& command) {
  const HostId leader = cluster_.find_leader();
  const bool uses_leader = leader.is_set() && random_.draw_percent(70);
  cluster_.submit_change(uses_leader ? leader : random_.draw_element(cluster_.get_voters()),
                         command);
}

void Nemesis::schedule_task(Duration delay, const Task& task) {
  environment_.scheduler.schedule_task(delay, [this, task] {
    if (!is_stopped_) {
      task();
    }
  });
}

void Nemesis::schedule_restart(HostId host, Duration delay) {
  schedule_task(delay + random_.draw_duration(0s, delay / 8), [this, host] {
    environment_.trace_event("host {} restarts", host);
    cluster_.get_host(host).start_processes();
  });
}

}  // namespace qfence

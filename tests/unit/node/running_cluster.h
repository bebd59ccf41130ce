#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <string>
#include <vector>

#include "simulation/mutant.h"
#include "simulation/progress_checker.h"
#include "simulation/violation.h"

namespace qfence {

// `run_scenario` must hold every promise, and violate one with the deliberate bug.
inline void expect_mutant_caught(const std::string& mutant,
                                 const std::function<void()>& run_scenario) {
  run_scenario();
  set_enabled_mutant(mutant);
  EXPECT_ANY_THROW(run_scenario());
  set_enabled_mutant("");
}

inline std::vector<HostId> make_host_range(std::uint64_t first, std::uint64_t last) {
  std::vector<HostId> hosts;
  for (std::uint64_t id = first; id <= last; ++id) {
    hosts.emplace_back(id);
  }
  return hosts;
}

inline cluster_pb::Command make_relocate_command(const std::string& vm, HostId destination) {
  cluster_pb::Command command;
  command.mutable_relocate_vm()->set_vm(vm);
  command.mutable_relocate_vm()->set_to(make_host_spec(destination).name());
  return command;
}

// A simulated cluster in which each host N runs the VM "vmN".
class RunningCluster : public SimulatedCluster {
 public:
  explicit RunningCluster(const SimulationOptions& options = {}) : SimulatedCluster(options) {
    advance_time(5s);
    cluster_pb::Command command;
    for (const HostId host :
         make_host_range(1, options.host_count - (options.has_witness ? 1 : 0))) {
      cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
          make_vm_spec(get_vm_name(host), 2048);
      spec.add_initial_hosts(make_host_spec(host).name());
      spec.set_storage_enforces_epochs(true);
    }
    commit_change(HostId(1), command);
    advance_time(3s);
    QFENCE_REQUIRE(find_unsettled_vm(*this).empty(), "{}", find_unsettled_vm(*this));
  }

  static std::string get_vm_name(HostId initial_host) { return fmt::format("vm{}", initial_host); }

  void add_host(HostId via, HostId id) {
    cluster_pb::Command command;
    *command.mutable_add_host()->mutable_host() = make_host_spec(id);
    get_host(id).start_processes();
    commit_change(via, command);
  }

  // Grows three voters to five, then cuts off and returns two of the founders.
  std::vector<HostId> isolate_hosts_that_missed_changes() {
    const HostId leader = find_leader();
    const std::vector<HostId> stale_hosts = {find_follower(0), find_follower(1)};
    // The first keeps the configuration of three voters, in which the two are a majority.
    // It stalls just after it has answered the leader's check of the first change.
    get_environment().observe_message = [&](HostId from, const PeerMessage& message) {
      if (node_pb::Envelope envelope; from == stale_hosts[0] &&
                                      envelope.ParseFromString(message.bytes) &&
                                      envelope.has_silence_answer()) {
        get_host(from).get_daemon().pause_node_thread(1h);
      }
    };
    for (const HostId host : make_host_range(4, 5)) {
      add_host(leader, host);
      advance_time(3s);
    }
    get_environment().observe_message = nullptr;
    const RaftNode& stale_voter = get_host(stale_hosts[0]).get_daemon().find_node()->get_raft();
    EXPECT_EQ(stale_voter.get_latest_configuration().configuration.voters.size(), 3U);
    partition_hosts(stale_hosts);
    return stale_hosts;
  }

  HostId find_follower(std::size_t index = 0) {
    std::vector<HostId> hosts = get_voters();
    std::erase(hosts, find_leader());
    return hosts.at(index);
  }

  std::vector<WriterRecord> get_writers(HostId initial_host) {
    return get_environment().writes.get_writers(get_vm_name(initial_host));
  }

  // The hosts whose initial VM has stopped writing at some time.
  std::vector<HostId> list_interrupted_hosts() {
    std::vector<HostId> hosts = make_host_range(1, get_options().host_count);
    std::erase_if(hosts, [&](HostId host) {
      const std::vector<WriterRecord> writers = get_writers(host);
      return writers.empty() || writers.front().last_write_time == TrueTime::max();
    });
    return hosts;
  }

  const Host& get_host_record(HostId id) { return *get_state().find_host(id); }
  TrueTime get_time() { return get_environment().get_time(); }
};

inline void accept_bare_majority(SimulatedCluster& cluster, HostId host) {
  cluster.advance_time(1s);
  cluster.get_host(host).get_daemon().run_on_node(
      [](Node& node, MonotonicTime now) { EXPECT_TRUE(node.accept_bare_majority(now)); });
}

}  // namespace qfence

#pragma once

#include <algorithm>
#include <string>
#include <tuple>
#include <vector>

#include "simulation/short_lease_progress.h"
#include "simulation/simulated_storage.h"
#include "unit/node/running_cluster.h"

namespace qfence {

// The settings of a new cluster, with the default watchdog device and two shards.
inline SimulationOptions make_short_lease_options(std::uint64_t seed = 1) {
  return {.seed = seed,
          .lease = 45s,
          .failover_delay = 10s,
          .pauses_on_lease_loss = true,
          .device_countdown = 3s,
          .daemon = {.shard_count = 2}};
}

// The hosts that a fault affects.
enum class FaultScope {
  kFollower,
  kLeaderRack,
  kLeaderSite,  // Two racks of four, in a cluster with a witness.
};

// A scope, the number of hosts, and whether they renew in aggregated rounds.
using ShortLeaseLayout = std::tuple<FaultScope, std::size_t, bool>;

inline auto combine_layouts() {
  return testing::Combine(
      testing::Values(FaultScope::kFollower, FaultScope::kLeaderRack, FaultScope::kLeaderSite),
      testing::Values(5, 80), testing::Bool());
}

inline std::string get_layout_name(const testing::TestParamInfo<ShortLeaseLayout>& info) {
  const auto [scope, host_count, uses_aggregated_rounds] = info.param;
  return fmt::format("{}Of{}{}",
                     std::array{"Follower", "LeaderRack", "LeaderSite"}.at(static_cast<int>(scope)),
                     host_count, uses_aggregated_rounds ? "Aggregated" : "AllToAll");
}

// The options for each seed. A small cluster gets several, which vary the phase of its renewals.
inline std::vector<SimulationOptions> list_layout_options(const ShortLeaseLayout& layout) {
  const auto [scope, host_count, uses_aggregated_rounds] = layout;
  std::vector<SimulationOptions> options_by_seed;
  for (std::uint64_t seed = 1; seed <= (host_count == 5 ? 8U : 1U); ++seed) {
    SimulationOptions& options = options_by_seed.emplace_back(make_short_lease_options(seed));
    options.has_witness = scope == FaultScope::kLeaderSite;
    options.host_count = options.has_witness ? host_count | 1 : host_count;
    options.uses_aggregated_rounds = uses_aggregated_rounds;
  }
  return options_by_seed;
}

// A RunningCluster in which every host but the witness is on the short lease.
class ShortLeaseCluster : public RunningCluster {
 public:
  explicit ShortLeaseCluster(const SimulationOptions& options = make_short_lease_options(),
                             cluster_pb::DatastoreSpec datastore = make_rbd_spec())
      : RunningCluster(options), storage_(*this, std::move(datastore)) {
    get_environment().are_guest_freezes_safe = true;
    get_environment().handle_storage_request = [this](const storage_pb::Request& request,
                                                      const StorageReplyHandler& respond) {
      (request.datastore() == 1 ? storage_ : nvram_storage_).handle_request(request, respond);
    };
    wait_for_generations();
  }

  // Gives each host N the guest "guestN" on the datastore.
  void add_guests(ExtraImage extra_image = ExtraImage::kNone) {
    cluster_pb::Command command;
    *command.mutable_apply_vms()->add_datastores() = storage_.get_spec();
    if (extra_image == ExtraImage::kNvramOnNfs) {
      *command.mutable_apply_vms()->add_datastores() = nvram_storage_.get_spec();
    }
    commit_change(find_leader(), command);
    advance_time(3s);
    for (const HostId host : list_hypervisors()) {
      cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() =
          make_vm_spec(get_guest_name(host), 1024);
      spec.add_initial_hosts(make_host_spec(host).name());
      spec.set_libvirt_xml(make_domain_xml(storage_.get_spec(), spec.name(), extra_image));
    }
    commit_change(find_leader(), command);
    advance_time(8s);
    wait_for_generations();
  }

  SimulatedStorage& get_rbd_storage() { return storage_; }
  SimulatedStorage& get_nvram_storage() { return nvram_storage_; }

  static std::string get_guest_name(HostId initial_host) {
    return fmt::format("guest{}", initial_host);
  }

  std::vector<HostId> list_hypervisors() const {
    return make_host_range(1, get_options().host_count - (get_options().has_witness ? 1 : 0));
  }

  std::vector<HostId> select_hosts(FaultScope scope) {
    if (scope == FaultScope::kFollower) {
      return {find_follower()};
    }
    const std::uint64_t group_count = scope == FaultScope::kLeaderRack ? 4 : 2;
    std::vector<HostId> hosts = list_hypervisors();
    std::erase_if(hosts, [&, leader = find_leader()](HostId host) {
      return host.get_value() % group_count != leader.get_value() % group_count;
    });
    return hosts;
  }

  void silence_hosts(const std::vector<HostId>& hosts, Duration duration = 1000h) {
    partition_hosts(hosts, duration);
    cut_storage(hosts, duration);
  }

  // Waits for the next instance of each of `vms`, and returns the time until the last launch.
  Duration measure_recovery(const std::vector<std::string>& vms) {
    const WriteChecker& writes = get_environment().writes;
    const TrueTime start_time = get_time();
    std::map<std::string, Epoch> epochs;
    for (const std::string& vm : vms) {
      epochs[vm] = writes.get_writers(vm).back().epoch;
    }
    TrueTime launch_time{};
    for (const auto& [vm, epoch] : epochs) {
      const auto has_successor = [&] { return writes.get_writers(vm).back().epoch > epoch; };
      QFENCE_REQUIRE(run_until(has_successor, kP3Limit), "P3: {} is not recovered", vm);
      launch_time =
          std::max(launch_time, writes.get_launch_time(vm, writes.get_writers(vm).back().epoch));
    }
    return launch_time - start_time;
  }

  // Cuts the power of `hosts`, and returns the time until the last of their VMs is launched again.
  std::int64_t measure_failover_ms(const std::vector<HostId>& hosts) {
    std::vector<std::string> vms;
    for (const HostId host : hosts) {
      for (const VmId id : get_state().get_vm_ids(host)) {
        vms.push_back(get_state().find_vm(id)->get_name());
      }
      get_host(host).cut_power();
    }
    EXPECT_GE(vms.size(), hosts.size());
    return to_milliseconds(measure_recovery(vms));
  }

  void wait_for_generations() {
    const auto is_enabled = [&](HostId id) {
      return is_on_short_lease(*this, get_host_record(id));
    };
    QFENCE_REQUIRE(
        run_until([&] { return std::ranges::all_of(list_hypervisors(), is_enabled); }, 10s),
        "progress: a host stays on the long lease");
    advance_time(get_environment().random.draw_duration(1s, 2s));
  }

 private:
  SimulatedStorage storage_;
  SimulatedStorage nvram_storage_{*this, make_nfs_spec()};
};

}  // namespace qfence

#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <vector>

#include "cluster_model/cluster_model.h"

namespace qfence {

inline constexpr std::array<std::uint32_t, 4> kFleetPriorities = {1000, 700, 400, 100};

struct FleetOptions {
  std::uint64_t seed = 1;
  int hosts_per_rack = 20;  // There are four racks.
  // The VMs' share of the scarcer resource of the hosts outside rack r1.
  double utilization_after_loss = 0.9;
  bool has_irregular_sizes = false;  // Any multiple of 512 MiB instead of a power of two.
  // If false, one resource, which alternates with the seed, is 10% less utilized.
  bool are_both_resources_scarce = false;
  std::size_t vm_count = 40UL * hosts_per_rack * 4;
};

// Hosts of five shapes, whose memory per vCPU differs by up to 4 times, and VMs of 2 to 128 GiB
// with a Pareto distribution and 1 to 8 GiB per vCPU. Priorities are independent of sizes.
struct Fleet {
  std::vector<cluster_pb::HostSpec> hosts;
  std::vector<cluster_pb::VmSpec> vms;
  std::multimap<std::size_t, cluster_pb::Rule> rules;  // By the index of their last VM.
};

Fleet generate_fleet(const FleetOptions& options);

// Four racks of four host generations, filled to `utilization` of the scarcer resource with VMs of
// 1 to 512 GiB. About a sixth of the VMs is in a rule, of any kind but spread, and in at most one.
Fleet generate_mixed_fleet(std::uint64_t seed, int hosts_per_rack, double utilization);

// Gives each 16 VMs four rules, up to the limit of rules: both anti-affinities, an affinity and a
// START_AFTER. Also spreads each quarter of the VMs over the hosts, and permits live migration.
void add_application_rules(Fleet& fleet);

// Adds the VMs in 20 batches and starts each batch, as in a cluster that has grown.
ClusterModel start_fleet(const Fleet& fleet);
// The same for a `cluster` that has the fleet's hosts.
void add_fleet_vms(const Fleet& fleet, ClusterModel& cluster);

}  // namespace qfence

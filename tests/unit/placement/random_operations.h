#pragma once

#include <cstdint>
#include <random>
#include <string>

#include "cluster_model/cluster_model.h"

namespace qfence {

// Applies seeded random requests, faults and agent reports to a small, uneven, nearly full cluster.
class RandomOperations {
 public:
  explicit RandomOperations(std::uint64_t seed);

  void apply_next_operation();
  // Runs no planner.
  void apply_external_event();
  // Ends every fault, and runs the cluster until each back-off and throttle has ended.
  void heal_and_settle();
  std::string draw_request();
  ClusterModel& get_cluster() { return cluster_; }

 private:
  std::int64_t draw_number(std::int64_t minimum, std::int64_t maximum);
  std::string draw_vm();
  std::string draw_host();
  std::vector<cluster_pb::HostSpec> draw_hosts();
  std::string draw_rule();
  void apply_operation(std::int64_t choice);
  void apply_host_event();
  void apply_instance_event();

  std::mt19937_64 random_;
  ClusterModel cluster_;
};

}  // namespace qfence

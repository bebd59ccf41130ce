#include "simulation/stability_checker.h"

#include "simulation/violation.h"

namespace qfence {

StabilityChecker::StabilityChecker(SimulatedCluster& cluster) : cluster_(cluster) {
  const ClusterState& state = cluster.get_state();
  for (const Vm& vm : state.get_vms()) {
    if (const auto* writer = cluster.get_environment().writes.find_active_writer(vm.get_name())) {
      writers_[vm.get_name()] = *writer;
    }
  }
  for (const Host& host : state.get_hosts()) {
    if (host.state == HostState::kOnline) {
      incarnations_[host.id] = host.incarnation;
    }
  }
}

void StabilityChecker::exempt_host(HostId host) {
  incarnations_.erase(host);
  std::erase_if(writers_, [&](const auto& item) { return item.second.host == host; });
}

void StabilityChecker::require_stability(std::string_view cause) {
  require_same_instances(cause);
  for (const auto& [name, expected] : writers_) {
    QFENCE_REQUIRE(cluster_.get_environment().writes.find_active_writer(name)->first_write_time ==
                       expected.first_write_time,
                   "cascade: {} paused healthy VM {} on host {}", cause, name, expected.host);
  }
}

void StabilityChecker::require_same_instances(std::string_view cause) {
  for (const auto& [name, expected] : writers_) {
    const WriterRecord* writer = cluster_.get_environment().writes.find_active_writer(name);
    QFENCE_REQUIRE(writer != nullptr && writer->epoch == expected.epoch,
                   "cascade: {} stopped healthy VM {} on host {}", cause, name, expected.host);
  }
  for (const auto& [id, incarnation] : incarnations_) {
    const Host* host = cluster_.get_state().find_host(id);
    QFENCE_REQUIRE(
        host != nullptr && host->state == HostState::kOnline && host->incarnation == incarnation,
        "cascade: {} revoked healthy host {}", cause, id);
  }
}

}  // namespace qfence

#pragma once

#include "core/state/readiness/readiness.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {

class ReadinessFixture : public ClusterFixture {
 protected:
  using ClusterFixture::ClusterFixture;

  static constexpr const char* kCheck = "ready_check: 'tcp:192.0.2.1:5432'";

  Readiness get_vm_readiness(const std::string& name) const {
    return get_readiness(get_vm(name), get_time_ms());
  }

  void report_readiness(const std::string& name, const std::string& failure = "") {
    execute(make_readiness_report(get_vm(name), failure));
    settle();
  }

  void set_vm(const std::string& name, const std::string& fields) {
    execute(fmt::format("change_vms {{ action: SET vms: '{}' fields {{ {} }} }}", name, fields));
  }

  // Returns the cluster time at which the VM began to run.
  std::int64_t run_until_running(const std::string& name) {
    for (int step = 0; step < 1000 && (settle(), get_vm(name).state != VmState::kRunning); ++step) {
      advance_time(500);
    }
    EXPECT_EQ(get_vm(name).state, VmState::kRunning) << explain_vm(name);
    return get_vm(name).running_since_ms;
  }

  const cluster_pb::HostFailure& get_failure(std::size_t index) const {
    return *get_state().get_data().incidents.get_failures().at(index);
  }
};

}  // namespace qfence

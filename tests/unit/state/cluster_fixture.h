#pragma once

#include <gmock/gmock.h>

#include <string>

#include "cluster_model/cluster_model.h"
#include "core/placement/queue.h"

namespace qfence {

using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

// Hosts r1-h1, r1-h2, r2-h1 and r2-h2 with 8 GiB and 8 vCPUs each, and a lease of 8 s.
class ClusterFixture : public testing::Test, protected ClusterModel {
 protected:
  explicit ClusterFixture(int rack_count = 2, int hosts_per_rack = 2,
                          Resources capacity = {8192, 8})
      : ClusterModel(make_uniform_hosts(rack_count, hosts_per_rack, capacity)) {}

  void TearDown() override {
    const Status status = get_state().check_invariants();
    EXPECT_TRUE(status) << status.error().message;
  }

  // `fields` are further VmSpec fields in text format.
  void start_vm(const std::string& name, const std::string& host, int memory_mib = 1024,
                const std::string& fields = "") {
    execute(fmt::format(
        "apply_vms {{ vms {{ name: '{}' initial_hosts: '{}' memory_mib: {} vcpus: 1 {} }} }}", name,
        host, memory_mib, fields));
    settle();
    ASSERT_EQ(locate_vm(name), host);
  }

  void set_rule(const std::string& fields) { execute("set_rule { rule {" + fields + "} }"); }
  void update_settings(const std::string& fields) {
    execute("update_settings { settings {" + fields + "} }");
  }

  void crash_vm(const std::string& name) {
    report_instance(locate_vm(name), name, InstancePhase::kStopped, StopCause::kCrashed);
    settle();
  }

  // Submits a command that must be refused without an effect, and returns the error message.
  std::string get_refusal(const std::string& command) {
    const ApplyResult result = submit(command);
    EXPECT_TRUE(result.events.empty() && result.changed_vms.empty() &&
                result.changed_hosts.empty());
    return result.status ? "accepted" : result.status.error().message;
  }

  std::optional<InstanceGoal> get_goal(const std::string& host, const std::string& vm) const {
    const auto desired = get_state().get_desired_instance(get_host(host).id, get_vm(vm).id);
    return desired ? std::optional(desired->goal) : std::nullopt;
  }

  std::string explain_vm(const std::string& name) {
    return explain_vm_state(get_state(), get_health(), get_vm(name));
  }
};

}  // namespace qfence

#include "daemon/node_backend.h"

#include <gtest/gtest.h>

#include <thread>

#include "cluster_model/cluster_model.h"

namespace qfence {
namespace {

// A sole voter that leads. It has no watchdog, so its VMs stay queued.
class NodeBackendTest : public testing::Test {
 protected:
  NodeBackendTest() { run_node(10s); }

  static StoredState make_stored_state() {
    ClusterModel model(make_uniform_hosts(1, 1, {1024, 1}));
    model.fence_host("r1-h1");
    const ClusterState& state = model.get_state();
    return make_founding_state(make_configuration(state), state.encode_snapshot());
  }

  void run_node(Duration duration) {
    for (const MonotonicTime end_time = now_ + duration; now_ < end_time; now_ += 50ms) {
      if (const NodeOutput output = backend_.take_node_output(now_, 1); output.write) {
        node_.handle_persisted(output.write->sequence, now_);
      }
    }
  }

  void commit_command(const std::string& text) {
    node_.submit_change(RequestId(++request_count_), {parse_command(text)}, now_);
    run_node(500ms);
  }

  void add_vm(const std::string& name) {
    commit_command("apply_vms { vms { name: '" + name + "' memory_mib: 1 vcpus: 1 } }");
  }

  MonotonicTime now_{1s};
  std::uint64_t request_count_ = 0;
  Node node_{{.self = HostId(1), .random_seed = 1}, make_stored_state(), std::nullopt, now_};
  TaskQueue tasks_;
  NodeBackend backend_{HostId(1), node_, tasks_};
};

TEST_F(NodeBackendTest, DuplicatesARecordOnlyWhileAReaderHoldsIt) {
  add_vm("db");
  const Vm* address = backend_.get_local_state()->find_vm("db");
  commit_command("disable_vm { vm: 'db' }");
  EXPECT_EQ(node_.get_state().find_vm("db"), address);

  const LocalView view = backend_.get_local_view();
  commit_command("enable_vm { vm: 'db' }");
  EXPECT_FALSE(view.state->find_vm("db")->is_enabled);
  EXPECT_TRUE(backend_.get_local_state()->find_vm("db")->is_enabled);
}

TEST_F(NodeBackendTest, ConcurrentReaderSeesOnlyWholeEntries) {
  const std::jthread reader([this](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      const auto state = backend_.get_local_state();
      ASSERT_TRUE(state->check_invariants());
      ASSERT_EQ(state->list_audit_records().size(), state->get_vms().size());
    }
  });
  for (int number = 0; number < 500; ++number) {
    add_vm(fmt::format("vm-{}", number));
  }
  EXPECT_EQ(backend_.get_local_state()->get_vms().size(), 500U);
}

}  // namespace
}  // namespace qfence

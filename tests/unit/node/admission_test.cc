#include "cluster_model/command_builders.h"
#include "core/placement/vm_constraint_cache.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

class AdmissionTest : public testing::Test, protected RunningCluster {
 protected:
  AdmissionTest() {
    cluster_pb::Command command;
    command.mutable_update_settings()->mutable_settings()->set_admission_control(true);
    commit_change(HostId(1), command);
  }

  // Submits all of them at one instant.
  std::vector<RequestId> add_vms(std::size_t count, const std::vector<HostId>& via) {
    std::vector<RequestId> ids;
    for (std::size_t index = 0; index < count; ++index) {
      cluster_pb::Command command;
      *command.mutable_apply_vms()->add_vms() = make_vm_spec(fmt::format("extra{}", index), 8192);
      ids.push_back(submit_change(via[index % via.size()], command));
    }
    return ids;
  }
};

TEST_F(AdmissionTest, ConcurrentRequestsKeepTheHeadroom) {
  std::size_t refused_count = 0;
  for (const RequestId id : add_vms(8, get_voters())) {
    if (const Status status = wait_for_outcome(id); !status) {
      EXPECT_EQ(status.error().code, ErrorCode::kNoCapacity);
      ++refused_count;
    }
  }
  advance_time(3s);
  EXPECT_LT(refused_count, 8U);
  EXPECT_EQ(get_state().count_vms(VmState::kRunning), 5 + 8 - refused_count);
  EXPECT_TRUE(compute_headroom(get_state()).rack_shortfalls.empty());
}

TEST_F(AdmissionTest, EachVerdictOfOneCheckAccountsForTheAdmittedRequestsBeforeIt) {
  AdmissionCheck check{.state = get_state(), .cache = std::make_shared<VmConstraintCache>()};
  for (const int index : {0, 0, 1, 2, 3, 4, 5, 6, 7}) {
    auto command = std::make_shared<cluster_pb::Command>();
    command->mutable_apply_vms()->set_create_only(true);
    *command->mutable_apply_vms()->add_vms() = make_vm_spec(fmt::format("extra{}", index), 8192);
    check.items.push_back({command});
  }
  AdmissionCheck interrupted = check;
  check.compute_verdicts();
  EXPECT_TRUE(check.items[0].predicted_status && check.items[0].verdict.value());
  EXPECT_EQ(check.items[1].predicted_status.error().message, "VM extra0 already exists");
  EXPECT_TRUE(check_admission(get_state(), {}, *check.items.back().command));
  EXPECT_EQ(check.items.back().verdict.value().error().code, ErrorCode::kNoCapacity);

  interrupted.compute_verdicts([] { return false; });
  EXPECT_TRUE(interrupted.items[0].verdict.has_value());
  EXPECT_FALSE(interrupted.items[1].verdict.has_value());
}

TEST_F(AdmissionTest, RequestThatBecomesValidDuringItsCheckIsNotAppliedUnchecked) {
  cluster_pb::Command command;
  command.mutable_disable_vm()->set_vm("vm1");
  commit_change(find_leader(), command);
  advance_time(5s);
  command.mutable_apply_vms()->set_create_only(true);
  *command.mutable_apply_vms()->add_vms() = make_vm_spec("vm1", 8192);
  for (int index = 0; index < 8; ++index) {
    *command.mutable_apply_vms()->add_vms() = make_vm_spec(fmt::format("extra{}", index), 8192);
  }
  const RequestId creation = submit_change(find_leader(), command);
  command.mutable_remove_vm()->set_vm("vm1");
  commit_change(find_leader(), command);
  EXPECT_FALSE(wait_for_outcome(creation));
  advance_time(3s);
  EXPECT_TRUE(compute_headroom(get_state()).rack_shortfalls.empty());
}

TEST_F(AdmissionTest, BacklogIsRefusedWithoutAnUnknownOutcomeAndDelaysNoOtherRequest) {
  const std::vector<RequestId> ids = add_vms(300, get_voters());
  advance_time(10ms);
  cluster_pb::Command command;
  command.mutable_disable_vm()->set_vm("vm1");
  const TrueTime start = get_time();
  commit_change(find_follower(), command);
  EXPECT_LT(get_time() - start, 200ms);

  std::set<ErrorCode> codes;
  for (const RequestId id : ids) {
    if (const Status status = wait_for_outcome(id); !status) {
      codes.insert(status.error().code);
    }
  }
  EXPECT_EQ(codes, (std::set{ErrorCode::kNoCapacity, ErrorCode::kOverloaded}));
}

TEST_F(AdmissionTest, AutomaticRebalancingMakesOnlyTheMovesThatKeepTheHeadroom) {
  // Only h4 has room for "large".
  for (const auto& [name, host, memory_mib] : {std::tuple{"web", 2, 4096},
                                               {"small", 2, 512},
                                               {"a", 1, 4096},
                                               {"b", 5, 4096},
                                               {"large", 3, 12288}}) {
    commit_change(find_leader(),
                  parse_command(fmt::format("apply_vms {{ vms {{ name: '{}' initial_hosts: 'h{}' "
                                            "memory_mib: {} vcpus: 1 live_migration: {} }} }}",
                                            name, host, memory_mib, host == 2)));
  }
  for (const char* command : {"set_rule { rule { name: 'home' kind: PREFERRED_LOCATION vms: "
                              "['web', 'small'] hosts: 'h4' } }",
                              "update_settings { settings { auto_rebalance: true } }"}) {
    commit_change(find_leader(), parse_command(command));
  }
  for (int step = 0; step < 60; ++step) {
    advance_time(1s);
    ASSERT_TRUE(compute_headroom(get_state()).host_shortfalls.empty());
  }
  EXPECT_EQ(get_state().find_vm("small")->host, HostId(4));
}

TEST_F(AdmissionTest, SteadyRequestsDoNotStarveAutomaticRebalancing) {
  for (const char* command :
       {"apply_vms { vms { name: 'web' initial_hosts: 'h2' memory_mib: 512 vcpus: 1 "
        "live_migration: true } }",
        "set_rule { rule { name: 'home' kind: PREFERRED_LOCATION vms: 'web' hosts: 'h4' } }"}) {
    commit_change(find_leader(), parse_command(command));
  }
  advance_time(10s);
  for (int step = 0; step < 300; ++step) {
    submit_change(find_leader(),
                  parse_command(step == 20 ? "update_settings { settings { auto_rebalance: true } }"
                                           : "apply_vms { vms { name: 'idle' memory_mib: 16 "
                                             "vcpus: 1 } }"));
    advance_time(100ms);
  }
  EXPECT_GT(get_state().find_vm("web")->highest_epoch, Epoch(1));  // A migration has begun.
}

}  // namespace
}  // namespace qfence

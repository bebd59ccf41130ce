// ClusterModel compares every delta with the effect of its commands. These tests add the rest.

#include "core/state/state_delta.h"

#include <gmock/gmock.h>

#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

class StateDeltaTest : public testing::Test {
 protected:
  Result<EvaluatedEntry> evaluate_command(const std::string& text) const {
    cluster_pb::Entry entry;
    *entry.add_commands() = parse_command(text);
    return evaluate_entry(state_, state_.get_revision().get_next(), entry);
  }

  // Its XML has over 60,000 bytes.
  void add_large_vm() {
    cluster_pb::VmSpec spec = make_vm_spec("db", {1024, 1});
    spec.set_libvirt_xml(
        fmt::format("<domain type='kvm'><name>db</name><description>{}</description></domain>",
                    std::string(60'000, 'x')));
    cluster_.execute(make_apply_command({spec}));
    cluster_.settle();
    state_ = cluster_.get_state();
  }

  ClusterModel cluster_{{make_host_spec("h1", "r1", {8192, 8})}};
  ClusterState state_ = cluster_.get_state();
};

TEST_F(StateDeltaTest, ReplacesTheCommandAndOmitsUnchangedXml) {
  add_large_vm();
  for (const char* text : {"change_vms { action: SET vms: 'db' add_tags: 'gold' }",
                           "disable_vm { vm: 'db' }", "remove_vm { vm: 'db' }"}) {
    const EvaluatedEntry evaluated = evaluate_command(text).value();
    EXPECT_TRUE(evaluated.result.status) << text;
    EXPECT_THAT(evaluated.entry.commands(), testing::IsEmpty()) << text;
    EXPECT_LT(evaluated.entry.ByteSizeLong(), 1000U) << text;
    state_.apply(evaluated.state.get_revision(), evaluated.entry);
    EXPECT_TRUE(state_.encode_snapshot() == evaluated.state.encode_snapshot()) << text;
  }
}

TEST_F(StateDeltaTest, EditOfOtherFieldsSharesTheXmlOnLeaderAndReplica) {
  add_large_vm();
  const SpecPointer original = state_.find_vm("db")->spec;
  cluster_pb::VmSpec resized = original->make_message();
  resized.set_memory_mib(2048);
  for (const std::string& text : {std::string("change_vms { action: SET vms: 'db' add_tags: 'a' }"),
                                  make_apply_command({resized}).ShortDebugString()}) {
    const EvaluatedEntry evaluated = evaluate_command(text).value();
    EXPECT_LT(evaluated.entry.ByteSizeLong(), 1000U);
    state_.apply(evaluated.state.get_revision(), evaluated.entry);
    for (const Vm* vm : {state_.find_vm("db"), evaluated.state.find_vm("db")}) {
      EXPECT_NE(vm->spec, original);
      EXPECT_EQ(vm->spec->get_summary(), original->get_summary());
      EXPECT_EQ(&vm->spec->libvirt_xml(), &original->libvirt_xml());
      EXPECT_EQ(&vm->get_latest_spec().libvirt_xml(), &original->libvirt_xml());
    }
  }
  EXPECT_EQ(state_.find_vm("db")->pending_spec->memory_mib(), 2048U);
}

TEST_F(StateDeltaTest, ReplicaLearnsOfARefusalAndAuditsIt) {
  const EvaluatedEntry evaluated = evaluate_command("enable_vm { vm: 'absent' }").value();
  const ApplyResult result = state_.apply(evaluated.state.get_revision(), evaluated.entry);
  ASSERT_FALSE(result.status);
  EXPECT_EQ(result.status.error().code, ErrorCode::kNotFound);
  EXPECT_EQ(state_.list_audit_records().back().error, "VM \"absent\" does not exist");
}

TEST_F(StateDeltaTest, FullRingCarriesOnlyItsNewRecord) {
  StateData data = state_.get_data();
  for (std::size_t index = 0; index < kAuditCapacity + 5; ++index) {
    data.audit_records.append_record({.actor = std::to_string(index)});
  }
  state_ = ClusterState(data);
  const EvaluatedEntry evaluated = evaluate_command("disarm {}").value();
  EXPECT_LT(evaluated.entry.ByteSizeLong(), 1000U);
  EXPECT_EQ(evaluated.state.list_audit_records().front().actor, "6");
  EXPECT_EQ(evaluated.state.list_audit_records().back().operation, "disarm");
}

TEST_F(StateDeltaTest, LeaderRefusesARecordThatASnapshotCouldNotHold) {
  add_large_vm();
  StateData data = state_.get_data();
  data.vms.get_mutable(1).queued_since_ms = -1;
  state_ = ClusterState(data);
  const Result<EvaluatedEntry> evaluated = evaluate_command("disable_vm { vm: 'db' }");
  ASSERT_FALSE(evaluated);
  EXPECT_THAT(evaluated.error().message, testing::HasSubstr("queued_since_ms"));
}

TEST_F(StateDeltaTest, ReplicaAbortsAtADeltaOfAnotherPosition) {
  const EvaluatedEntry evaluated = evaluate_command("disarm {}").value();
  EXPECT_DEATH(state_.apply(evaluated.state.get_revision().get_next(), evaluated.entry),
               "has the state delta of revision");
}

}  // namespace
}  // namespace qfence

#include "core/state/commands.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

using cluster_pb::AffectedVm;

class IncidentTest : public ClusterFixture {
 protected:
  std::vector<Incident> list_incidents() const {
    return get_state().get_data().incidents.list_incidents();
  }
};

TEST_F(IncidentTest, RecordsEachVmFromTheFaultAndOutlivesLaterChanges) {
  start_vm("web", "r1-h1");
  start_vm("manual", "r1-h1", 1024, "ha: false");
  start_vm("db", "r1-h2");
  advance_time(100'000);
  submit_for_host("revoke", "r1-h1", "reason: 'silent' time_since_renewal_ms: 7000");
  advance_time(2000);
  fence_rack("r1");
  advance_time(300);
  settle();
  execute("set_lease { lease_ms: 20000 }");
  execute("remove_vm { vm: 'web' }");
  settle();

  const Result<ClusterState> state = ClusterState::decode_snapshot(get_state().encode_snapshot());
  const std::vector<Incident> incidents = state.value().get_data().incidents.list_incidents();
  ASSERT_EQ(incidents.size(), 1U);
  ASSERT_EQ(incidents[0].size(), 2U);
  const cluster_pb::HostFailure& failure = *incidents[0][0];
  ASSERT_EQ(failure.vms_size(), 2);
  EXPECT_EQ(failure.reason(), "silent");
  EXPECT_EQ(failure.vms(0).name(), "web");
  EXPECT_EQ(failure.vms(0).outcome(), AffectedVm::RECOVERED);
  EXPECT_EQ(failure.vms(0).end_time_ms() - failure.fault_time_ms(), 9300);
  EXPECT_EQ(failure.vms(1).outcome(), AffectedVm::DOWN);

  execute("disable_vm { vm: 'manual' }");
  EXPECT_EQ(list_incidents()[0][0]->vms(1).outcome(), AffectedVm::WITHDRAWN);
}

TEST_F(IncidentTest, DrainsFormOnePlannedIncidentThatNoFenceJoins) {
  start_vm("web", "r1-h1");
  start_vm("live", "r1-h1", 1024, "live_migration: true");
  start_vm("db", "r1-h2");
  execute("drain_host { host: 'r1-h1' }");
  run_planner();
  EXPECT_FALSE(get_state().get_data().incidents.is_down_after_fault(get_vm("web")));
  advance_time(3000);
  settle();
  advance_time(60'000);
  execute("drain_host { host: 'r1-h2' }");
  settle();
  fence_host(locate_vm("web"));

  const std::vector<Incident> incidents = list_incidents();
  ASSERT_EQ(incidents.size(), 2U);
  ASSERT_EQ(incidents[0].size(), 2U);
  const cluster_pb::HostFailure& drain = *incidents[0][0];
  EXPECT_EQ(drain.kind(), cluster_pb::HostFailure::DRAIN);
  ASSERT_EQ(drain.vms_size(), 1);
  EXPECT_EQ(drain.vms(0).name(), "web");
  EXPECT_EQ(drain.vms(0).end_time_ms() - get_fault_time_ms(drain, drain.vms(0)), 3000);
  EXPECT_TRUE(is_fence(*incidents[1][0]));
  EXPECT_EQ(incidents[1][0]->planned_incident_count(), 1U);
}

TEST_F(IncidentTest, ConsecutiveRestartsOfOneDrainShareARecord) {
  execute("update_settings { settings { max_starts_per_cluster: 1 } }");
  for (const char* name : {"web-1", "web-2", "web-3"}) {
    start_vm(name, "r1-h1");
  }
  execute("drain_host { host: 'r1-h1' }");
  for (int step = 0; step < 5; ++step) {
    settle();
    advance_time(1000);
  }
  const auto& failures = get_state().get_data().incidents.get_failures();
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_EQ(failures[0]->vms_size(), 3);
}

TEST_F(IncidentTest, FenceDuringADrainDatesTheDeadlineButEndsBothOutages) {
  start_vm("web", "r1-h1");
  execute("drain_host { host: 'r1-h1' }");
  run_planner();
  advance_time(100'000);
  fence_host("r1-h1");
  ASSERT_EQ(list_incidents().size(), 2U);
  EXPECT_EQ(get_state().get_data().incidents.find_fault_time_ms(get_vm("web")),
            list_incidents()[1][0]->fault_time_ms());
  settle();
  for (const Incident& incident : list_incidents()) {
    EXPECT_EQ(incident[0]->vms(0).outcome(), AffectedVm::RECOVERED);
  }
}

TEST_F(IncidentTest, MoveForLostStorageCountsFromTheLoss) {
  start_vm("db", "r1-h1");
  advance_time(100'000);
  submit_for_host("report_storage", "r1-h1", "is_reachable: false");
  const std::int64_t report_time_ms = get_time_ms();
  advance_time(60'000);
  settle();
  ASSERT_EQ(list_incidents().size(), 1U);
  const cluster_pb::HostFailure& loss = *list_incidents()[0][0];
  EXPECT_EQ(loss.kind(), cluster_pb::HostFailure::STORAGE_LOSS);
  EXPECT_LE(loss.fault_time_ms(), report_time_ms);
  EXPECT_FALSE(loss.is_measured());
  EXPECT_EQ(loss.vms(0).outcome(), AffectedVm::RECOVERED);
}

TEST_F(IncidentTest, VmThatLosesItsDestinationIsDownInBothIncidents) {
  start_vm("db", "r1-h1");
  fence_host("r1-h1");
  run_planner();
  advance_time(20'000);
  fence_host(get_state().find_host(get_vm("db").host)->get_name());
  settle();
  ASSERT_EQ(list_incidents().size(), 2U);
  for (const Incident& incident : list_incidents()) {
    EXPECT_EQ(incident[0]->vms(0).outcome(), AffectedVm::RECOVERED);
    EXPECT_EQ(incident[0]->vms(0).end_time_ms(), get_time_ms());
  }
}

TEST_F(IncidentTest, DowntimeIgnoresTheWallClock) {
  start_vm("db", "r1-h1");
  fence_host("r1-h1");
  run_planner();
  ClusterState state = get_state();
  const Host& host = *state.find_host(get_vm("db").host);
  cluster_pb::Entry entry;
  entry.set_cluster_time_ms(get_time_ms() + 1000);
  entry.set_wall_time_ms(1);
  *entry.add_commands() = make_report_command(
      host.id, host.incarnation, {get_vm("db").id, get_vm("db").epoch, InstancePhase::kRunning});
  state.apply(state.get_revision().get_next(), entry);
  const cluster_pb::HostFailure& failure = *state.get_data().incidents.get_failures()[0];
  EXPECT_EQ(failure.vms(0).end_time_ms() - failure.fault_time_ms(), 8000 + 500 + 1000);
}

TEST_F(IncidentTest, CleanShutdownIsNoFailure) {
  start_vm("db", "r1-h1");
  submit_for_host("leave", "r1-h1");
  settle();
  fence_host("r1-h1");
  const auto& failures = get_state().get_data().incidents.get_failures();
  ASSERT_EQ(failures.size(), 1U);
  EXPECT_EQ(failures[0]->kind(), cluster_pb::HostFailure::SHUTDOWN);
  EXPECT_THAT(get_host("r1-h1").fences->back().revocation_reason, HasSubstr("shut down cleanly"));
}

TEST_F(IncidentTest, EvictsTheOldestIncidents) {
  for (std::size_t count = 0; count < IncidentLog::kMaxIncidentCount + 5; ++count) {
    advance_time(60'000);
    fence_host("r1-h1");
    join_host("r1-h1");
  }
  EXPECT_EQ(list_incidents().size(), IncidentLog::kMaxIncidentCount);
  EXPECT_EQ(list_incidents().front()[0]->incident_id(), 6U);
}

}  // namespace
}  // namespace qfence

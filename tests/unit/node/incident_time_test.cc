#include <gmock/gmock.h>

#include "cluster_model/command_builders.h"
#include "unit/node/running_cluster.h"

namespace qfence {
namespace {

class IncidentTimeTest : public testing::Test {
 protected:
  void cut_power_for(Duration duration) {
    cluster_.get_host(host_).cut_power();
    fault_time_ = cluster_.get_time();
    cluster_.advance_time(duration);
  }

  void disarm_cluster() {
    cluster_.commit_change(cluster_.find_leader(), parse_command("disarm {}"));
    cluster_.advance_time(3s);
  }

  cluster_pb::HostFailure get_failure() {
    const auto* failure = cluster_.get_state().get_data().incidents.find_failure(
        cluster_.get_host_record(host_), Incarnation(1));
    return failure != nullptr ? *failure : cluster_pb::HostFailure();
  }

  void expect_true_downtime() {
    cluster_.advance_time(20s);
    const cluster_pb::HostFailure failure = get_failure();
    ASSERT_EQ(failure.vms_size(), 1);
    const std::int64_t downtime_ms =
        to_milliseconds(cluster_.get_writers(host_).at(1).first_write_time - fault_time_);
    EXPECT_LT(std::abs(failure.vms(0).end_time_ms() - failure.fault_time_ms() - downtime_ms), 1500);
    EXPECT_TRUE(failure.is_measured());
  }

  RunningCluster cluster_;
  HostId host_ = cluster_.find_follower();
  TrueTime fault_time_;
};

TEST_F(IncidentTimeTest, ConfirmationIsDatedByTheLastRenewal) {
  disarm_cluster();
  cut_power_for(40s);
  cluster_.commit_change(cluster_.find_leader(),
                         parse_command(fmt::format("confirm_powered_off {{ host: '{}' }}",
                                                   make_host_spec(host_).name())));
  expect_true_downtime();
}

TEST_F(IncidentTimeTest, RebootOfADisarmedHostIsDatedByItsLastRenewal) {
  disarm_cluster();
  cut_power_for(40s);
  cluster_.get_host(host_).start_processes();
  expect_true_downtime();
  EXPECT_THAT(get_failure().reason(), testing::HasSubstr("it restarted"));
}

TEST_F(IncidentTimeTest, RenewalsThatTheLeaderMissedAreNoDowntime) {
  cluster_.get_environment().network.add_fault(
      {.hosts = make_host_set({host_}), .peers = make_host_set({cluster_.find_leader()})});
  cluster_.advance_time(30s);
  cut_power_for(0s);
  expect_true_downtime();
}

TEST_F(IncidentTimeTest, DowntimeIncludesTheTimeWithoutAQuorum) {
  for (const HostId host : cluster_.get_voters()) {
    cluster_.partition_hosts({host}, 60s);
  }
  cut_power_for(60s);
  expect_true_downtime();
}

TEST_F(IncidentTimeTest, PowerLossOfEveryHostGivesAnEstimate) {
  for (const HostId host : cluster_.get_voters()) {
    cluster_.get_host(host).cut_power();
  }
  cluster_.advance_time(60s);
  for (const HostId host : make_host_range(1, cluster_.get_options().host_count)) {
    cluster_.get_host(host).start_processes();
  }
  cluster_.advance_time(40s);
  EXPECT_TRUE(get_failure().has_fenced_time_ms());
  EXPECT_FALSE(get_failure().is_measured());
}

}  // namespace
}  // namespace qfence

#include "core/agent/readiness_agent.h"

#include "unit/readiness/readiness_fixture.h"

namespace qfence {
namespace {

class ReadinessAgentTest : public ReadinessFixture {
 protected:
  // Commits the agent's reports, and returns its whole output.
  ReadinessOutput run_agent() {
    ReadinessOutput output = agent_.take_output(get_state(), &get_host("r1-h1"), now_);
    for (const cluster_pb::Command& report : output.reports) {
      execute(report);
    }
    for (const ready_pb::Request& request : output.requests) {
      request_id_ = request.ready_check().empty() ? request_id_ : request.id();
    }
    return output;
  }

  void deliver_verdict(const std::string& failure, bool has_helper_ended = false) {
    ready_pb::Verdict verdict;
    verdict.set_id(request_id_);
    verdict.set_failure(failure);
    verdict.set_has_helper_ended(has_helper_ended);
    agent_.handle_verdict(verdict);
  }

  void report_boot(Epoch epoch) {
    agent_.handle_instance_report({.vm = get_vm("db").id,
                                   .epoch = epoch,
                                   .phase = InstancePhase::kRunning,
                                   .attributes = {{"booted", "1"}}});
  }

  ReadinessAgent agent_;
  MonotonicTime now_ = MonotonicTime() + 1h;
  std::uint64_t request_id_ = 0;
};

TEST_F(ReadinessAgentTest, AVerdictOfAnEarlierInstanceDoesNotCount) {
  start_vm("db", "r1-h1", 1024, kCheck);
  run_agent();
  deliver_verdict("");
  crash_vm("db");
  const std::uint64_t earlier_id = request_id_;
  const ReadinessOutput output = run_agent();
  ASSERT_EQ(output.requests.size(), 2);
  EXPECT_EQ(output.requests[1].id(), earlier_id);
  EXPECT_EQ(output.requests[1].ready_check(), "");

  const std::uint64_t current_id = std::exchange(request_id_, earlier_id);
  deliver_verdict("");
  EXPECT_TRUE(run_agent().reports.empty());
  request_id_ = current_id;
  deliver_verdict("");
  run_agent();
  EXPECT_EQ(get_vm_readiness("db"), Readiness::kReady);
}

TEST_F(ReadinessAgentTest, AStandInNeedsItsOwnBootAndItsCheck) {
  start_vm("db", "r1-h1", 1024, fmt::format("{} boot_ms: 1000", kCheck));
  const Epoch earlier_epoch = get_vm("db").epoch;
  crash_vm("db");
  run_agent();
  report_boot(earlier_epoch);
  deliver_verdict("");
  EXPECT_TRUE(run_agent().reports.empty());
  report_boot(get_vm("db").epoch);
  run_agent();
  EXPECT_EQ(get_vm_readiness("db"), Readiness::kReady);
}

TEST_F(ReadinessAgentTest, ReportsAFailingBootOnlyAtItsTimeout) {
  start_vm("db", "r1-h1", 1024, fmt::format("{} ready_timeout_ms: 30000", kCheck));
  run_agent();
  deliver_verdict("connection refused");
  now_ += 10s;
  const ReadinessOutput output = run_agent();
  EXPECT_TRUE(output.reports.empty());
  EXPECT_EQ(output.next_wakeup, now_ + 20s);
  now_ += 20s;
  run_agent();
  EXPECT_EQ(*get_vm("db").readiness_detail,
            "ready_timeout_ms=30000 has passed: connection refused");
  EXPECT_TRUE(run_agent().reports.empty());
}

TEST_F(ReadinessAgentTest, ANewAgentReportsOnlyAContradiction) {
  start_vm("db", "r1-h1", 1024, kCheck);
  report_readiness("db");
  EXPECT_TRUE(run_agent().reports.empty());
  deliver_verdict("HTTP status 503");
  run_agent();
  EXPECT_EQ(get_vm_readiness("db"), Readiness::kNotReady);
}

TEST_F(ReadinessAgentTest, DiscardsTheVerdictsOfAFreeze) {
  start_vm("db", "r1-h1", 1024, kCheck);
  report_readiness("db");
  run_agent();
  EXPECT_EQ(agent_.take_output(get_state(), nullptr, now_).requests.size(), 1);
  deliver_verdict("timeout");
  EXPECT_TRUE(run_agent().reports.empty());
}

TEST_F(ReadinessAgentTest, RestartsTheHelperAndReportsOneThatKeepsEnding) {
  start_vm("db", "r1-h1", 1024, kCheck);
  report_readiness("db");
  for (int end_count = 0; end_count < 3; ++end_count) {
    EXPECT_EQ(get_vm_readiness("db"), Readiness::kReady);
    EXPECT_EQ(run_agent().requests.size(), 1);
    deliver_verdict("qfence-ready has ended", true);
    EXPECT_TRUE(run_agent().requests.empty());
    now_ += 1s;
  }
  EXPECT_EQ(*get_vm("db").readiness_detail, "qfence-ready has ended");
}

}  // namespace
}  // namespace qfence

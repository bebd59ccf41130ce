#include "core/forecast/recovery_forecast.h"

#include <random>

#include "unit/readiness/readiness_fixture.h"

namespace qfence {
namespace {

using testing::ElementsAre;

constexpr std::int64_t kReleaseMs = 8500;

// The model's hosts launch in no time. Each VM is added on r1-h1.
class RecoveryForecastTest : public ReadinessFixture {
 protected:
  RecoveryForecastTest() : ReadinessFixture(2, 2, {65536, 64}) {}

  void boot_vm(const std::string& name, std::int64_t boot_ms, const std::string& fields = "") {
    start_vm(name, "r1-h1", 64, fmt::format("{} {}", kCheck, fields));
    advance_time(boot_ms);
    report_readiness(name);
    advance_time(1000);
  }

  void report_throttle(const std::string& name) {
    const Vm& vm = get_vm(name);
    execute(fmt::format(
        "report_guest {{ host: {} vm: {} epoch: {} condition {{ is_boot_throttled: true }} }}",
        vm.host.get_value(), vm.id.get_value(), vm.epoch.get_value()));
  }

  // Of the VMs `names`, or else of all.
  std::vector<VmForecast> forecast_restarts(const std::set<std::string>& names = {}) {
    std::vector<PlannedRestart> restarts;
    for (const Vm& vm : get_state().get_vms()) {
      if (names.empty() || names.contains(vm.get_name())) {
        restarts.push_back({&vm, kReleaseMs});
      }
    }
    return RecoveryForecaster(get_state(), {}).forecast_recovery({get_host("r1-h1").id}, restarts);
  }

  // From the release.
  std::map<std::string, std::int64_t> forecast_ready_times(
      const std::set<std::string>& names = {}) {
    std::map<std::string, std::int64_t> times_ms;
    for (const VmForecast& forecast : forecast_restarts(names)) {
      times_ms[forecast.vm->get_name()] = forecast.ready_ms - kReleaseMs;
    }
    return times_ms;
  }

  std::vector<std::string> describe_path(const std::string& name) {
    const std::vector<VmForecast> forecasts = forecast_restarts();
    const auto forecast = std::ranges::find(forecasts, &get_vm(name), &VmForecast::vm);
    std::vector<std::string> texts;
    for (const CriticalStep& step : trace_critical_path(forecasts, forecast - forecasts.begin())) {
      texts.push_back(
          fmt::format("{} {} {}", step.vm->get_name(), get_phase_name(step.phase), step.end_ms));
    }
    return texts;
  }

  // db-1 and db-2 need 4 s of the storage each, and web-1 to web-4 need 1 s.
  void recover_in_storm() {
    for (const char* name : {"db-1", "db-2", "web-1", "web-2", "web-3", "web-4"}) {
      boot_vm(name, 1000, name[0] == 'd' ? "priority: 900" : "");
    }
    EXPECT_TRUE(forecast_restarts().front().is_storage_unmeasured);
    fence_host("r1-h1");
    settle();
    for (const char* name : {"web-1", "web-2", "web-3", "web-4"}) {
      report_throttle(name);
    }
    advance_time(8000);
    report_readiness("db-1");
    report_readiness("db-2");
    for (const char* name : {"web-1", "web-2", "web-3", "web-4"}) {
      advance_time(1000);
      report_readiness(name);
    }
  }
};

TEST_F(RecoveryForecastTest, FollowsTheSlowestDependency) {
  boot_vm("cache", 5000);
  boot_vm("db", 30'000);
  boot_vm("app", 10'000);
  set_rule("name: 'app' kind: START_AFTER vms: 'app' after: ['cache', 'db']");
  EXPECT_THAT(describe_path("app"),
              ElementsAre("db failover 8500", "db boot 38500", "app boot 48500"));
  EXPECT_EQ(forecast_ready_times({"app"}).at("app"), 10'000) << "its dependencies survive";
}

TEST_F(RecoveryForecastTest, DependentsStartWhenTheRealPlannerStartsThem) {
  boot_vm("db", 200'000);
  boot_vm("app", 50'000);
  boot_vm("web", 1000);
  set_rule("name: 'app' kind: START_AFTER vms: 'app' after: 'db'");
  set_rule("name: 'web' kind: START_AFTER vms: 'web' after: 'app'");
  EXPECT_THAT(describe_path("web"),
              ElementsAre("db failover 8500", "db boot 90000", "app boot 95000", "web boot 96000"));
  fence_host("r1-h1");
  const auto fault_time_ms = static_cast<double>(get_failure(0).fault_time_ms());
  EXPECT_NEAR(run_until_running("app") - fault_time_ms, 90'000, 500);
  EXPECT_NEAR(run_until_running("web") - fault_time_ms, 95'000, 500);
}

TEST_F(RecoveryForecastTest, UnmeasuredVmGetsTheMedianBoot) {
  start_vm("new", "r1-h1", 64, kCheck);
  EXPECT_EQ(forecast_restarts().front().basis, BootBasis::kUnmeasured);
  EXPECT_EQ(forecast_ready_times().at("new"), 30'000);
  for (const int boot_ms : {2000, 7000, 90'000}) {
    boot_vm(fmt::format("vm-{}", boot_ms), boot_ms);
  }
  EXPECT_EQ(forecast_ready_times().at("new"), 7000);
  EXPECT_EQ(forecast_restarts({"vm-2000"}).front().basis, BootBasis::kMeasured);
}

TEST_F(RecoveryForecastTest, CleanRestartDoesNotHideALongerBootAfterAFault) {
  boot_vm("db", 5000);
  fence_host("r1-h1");
  settle();
  advance_time(40'000);
  report_readiness("db");
  execute("change_vms { action: RESTART vms: 'db' }");
  settle();
  advance_time(5000);
  report_readiness("db");
  ASSERT_THAT(*get_vm("db").boot_durations_ms, ElementsAre(5000, 40'000, 5000));
  EXPECT_EQ(forecast_ready_times().at("db"), 40'000);
}

TEST_F(RecoveryForecastTest, ThrottleServesPrioritiesInOrderAndYieldsToP3) {
  boot_vm("low", 50'000, "priority: 1");
  boot_vm("middle", 50'000);
  boot_vm("high", 50'000, "priority: 900");
  update_settings("max_starts_per_cluster: 1");
  const auto times_ms = forecast_ready_times();
  EXPECT_EQ(times_ms.at("high"), 50'000);
  EXPECT_EQ(times_ms.at("middle"), 100'000);
  EXPECT_EQ(times_ms.at("low"), 82'000 + 50'000);
}

TEST_F(RecoveryForecastTest, ThrottledPriorityHoldsLowerOnesOnOtherHosts) {
  boot_vm("db-1", 10'000, "priority: 900");
  boot_vm("db-2", 10'000, "priority: 900");
  boot_vm("web", 1000);
  update_settings("max_starts_per_host: 1");
  const HostId db_host = get_host("r2-h1").id;
  const auto forecasts =
      RecoveryForecaster(get_state(), {})
          .forecast_recovery({get_host("r1-h1").id}, {{&get_vm("db-1"), 0, db_host},
                                                      {&get_vm("db-2"), 0, db_host},
                                                      {&get_vm("web"), 0, get_host("r2-h2").id}});
  EXPECT_EQ(forecasts.at(1).start_ms, 10'000);
  EXPECT_EQ(forecasts.at(2).start_ms, 10'000);
}

TEST_F(RecoveryForecastTest, StormScalesWithTheNumberOfBoots) {
  recover_in_storm();
  const auto times_ms = forecast_ready_times();
  EXPECT_FALSE(forecast_restarts().front().is_storage_unmeasured);
  EXPECT_EQ(times_ms.at("db-1"), 8000);
  EXPECT_EQ(times_ms.at("web-1"), 12'000);
  EXPECT_EQ(forecast_ready_times({"db-1", "web-1"}).at("web-1"), 5000);
  EXPECT_EQ(forecast_ready_times({"web-4"}).at("web-4"), 1000);
  EXPECT_THAT(describe_path("web-1"), testing::Contains("web-1 storage 20500"));
}

TEST_F(RecoveryForecastTest, SmallRecoveryBoundsAnUnmeasuredStorage) {
  boot_vm("web-0", 1000);
  fence_host("r1-h1");
  settle();
  advance_time(2000);
  join_host("r1-h1");
  for (const char* name : {"web-1", "web-2", "web-3", "web-4"}) {
    start_vm(name, "r1-h1", 64, kCheck);
    report_readiness(name);
  }
  EXPECT_EQ(count_unconfirmed_vms(forecast_restarts(), 120'000), 5U);
  report_readiness("web-0");
  const std::vector<VmForecast> forecasts = forecast_restarts();
  ASSERT_EQ(forecasts.front().max_storage_ms, 5 * 2000);
  EXPECT_EQ(count_unconfirmed_vms(forecasts, kReleaseMs + 2000 + 10'000), 0U);
  EXPECT_EQ(count_unconfirmed_vms(forecasts, kReleaseMs + 2000 + 9999), 5U);
}

TEST_F(RecoveryForecastTest, StormOfCleanBootsIsOnlyALowerBound) {
  const std::vector<std::string> names{"new-1", "new-2", "new-3", "new-4"};
  const auto add_vms_in_storm = [&](const std::string& suffix) {
    for (const std::string& name : names) {
      start_vm(name + suffix, "r2-h1", 64, kCheck);
      report_throttle(name + suffix);
    }
    for (const std::string& name : names) {
      advance_time(100);
      report_readiness(name + suffix);
    }
    advance_time(1000);
  };
  add_vms_in_storm("a");
  EXPECT_EQ(forecast_ready_times().at("new-1a"), 400);
  EXPECT_EQ(count_unconfirmed_vms(forecast_restarts(), 120'000), 4U);
  recover_in_storm();
  advance_time(1000);
  add_vms_in_storm("b");
  EXPECT_EQ(forecast_ready_times({"db-1", "web-1"}).at("web-1"), 5000);
  EXPECT_EQ(count_unconfirmed_vms(forecast_restarts(), 120'000), 0U);
}

TEST_F(RecoveryForecastTest, FasterRecoveryReplacesAnEarlierStorm) {
  recover_in_storm();
  join_host("r1-h1");
  for (const char* name : {"r1-h2", "r2-h1", "r2-h2"}) {
    fence_host(name);
  }
  advance_time(60'000);
  settle();
  advance_time(3000);
  for (const char* name : {"db-1", "db-2", "web-1", "web-2", "web-3", "web-4"}) {
    report_readiness(name);
  }
  join_host("r2-h1");
  EXPECT_EQ(forecast_ready_times().at("web-1"), 3000);
}

TEST_F(RecoveryForecastTest, EveryPathIsContiguousAndNoVmRunsBeforeItsDependencies) {
  std::mt19937 random(7);
  for (int index = 0; index < 40; ++index) {
    boot_vm(fmt::format("vm-{}", index), 1 + std::int64_t(random() % 60'000),
            fmt::format("priority: {}", random() % 4));
    if (index > 0 && random() % 2 == 0) {
      set_rule(fmt::format("name: 'rule-{0}' kind: START_AFTER vms: 'vm-{0}' after: 'vm-{1}'",
                           index, random() % index));
    }
    update_settings(fmt::format("max_starts_per_host: {} max_starts_per_cluster: {}", random() % 3,
                                random() % 9));
    const std::vector<VmForecast> forecasts = forecast_restarts();
    for (std::size_t vm_index = 0; vm_index < forecasts.size(); ++vm_index) {
      const VmForecast& forecast = forecasts[vm_index];
      EXPECT_TRUE(std::ranges::is_sorted(std::array{
          forecast.release_ms, forecast.drained_ms, forecast.unblocked_ms, forecast.start_ms,
          forecast.running_ms, forecast.booted_ms, forecast.ready_ms}));
      for (const VmId id : get_state().get_rule_set().list_dependencies(forecast.vm->id)) {
        const Vm* dependency = get_state().find_vm(id);
        EXPECT_GE(forecast.start_ms,
                  std::ranges::find(forecasts, dependency, &VmForecast::vm)->running_ms);
      }
      std::int64_t time_ms = 0;
      for (const CriticalStep& step : trace_critical_path(forecasts, vm_index)) {
        EXPECT_EQ(step.begin_ms, std::exchange(time_ms, step.end_ms));
      }
      EXPECT_EQ(time_ms, forecast.ready_ms);
    }
  }
}

TEST(LaunchQueuesTest, SlowHostGetsFewerLaunches) {
  const HostId fast(1), slow(2), failed(3);
  const LaunchSpeeds speeds{{{fast, {1000, 1000}}, {slow, {3500, 3500}}, {failed, {1, 1}}},
                            {failed, fast, slow}};
  const std::set<HostId> failed_hosts{failed};
  LaunchQueues queues(speeds, failed_hosts);
  std::vector<std::int64_t> times_ms;
  for (int index = 0; index < 5; ++index) {
    const HostId host = queues.redirect_start(slow);
    queues.reserve_launch(host);
    times_ms.push_back(queues.add_launch(host, 0));
  }
  EXPECT_THAT(times_ms, ElementsAre(1000, 2000, 3500, 3000, 4000));
}

}  // namespace
}  // namespace qfence

#include "core/leader/boot_monitor.h"

#include <gmock/gmock.h>

#include "core/agent/boot_agent.h"
#include "core/placement/boot_storage.h"
#include "unit/state/cluster_fixture.h"

namespace qfence {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Connects the BootAgent of r1-h1 to a BootMonitor. Each guest has one read pending at a time.
class BootMonitorTest : public ClusterFixture {
 protected:
  struct GuestModel {
    Duration service_time{};  // Guests with the same value share one FIFO queue.
    BootIoSample sample;
  };

  void start_guest(const std::string& name, std::uint32_t priority, Duration service_time,
                   std::string_view fields = "") {
    start_vm(name, "r1-h1", 16,
             fmt::format(R"(priority: {} libvirt_xml: "<domain/>" {})", priority, fields));
    guests_[name] = {service_time};
  }

  // Undeclared storage is saturated by db-1, db-2, app-1 and app-2.
  void start_storm() {
    for (const char* name : {"db-1", "db-2", "app-1", "app-2"}) {
      start_guest(name, name[0] == 'd' ? 900 : 500, 400us);
    }
  }

  void run_for(Duration duration) {
    for (const MonotonicTime end = now_ + duration; now_ < end; now_ += kBootRoundInterval) {
      advance_time(to_milliseconds(kBootRoundInterval));
      for (auto& [name, guest] : guests_) {
        report_sample(get_vm(name), guest);
      }
      for (const auto& [id, directive] :
           agent_.update_boots(get_state(), get_host("r1-h1"), now_)) {
        guests_[get_state().find_vm(id)->get_name()].sample.is_throttled =
            now_ < directive.order.throttle_end;
      }
      if (const auto report = agent_.take_report(now_); report && monitor_) {
        monitor_->handle_report(get_host("r1-h1").id, *report, now_);
      }
      if (monitor_) {
        for (const auto& [host, decision] : monitor_->take_decisions(get_state(), now_)) {
          agent_.handle_decision(decision, now_);
        }
      }
    }
  }

  void report_sample(const Vm& vm, GuestModel& guest) {
    const auto queue_length = std::ranges::count_if(guests_, [&](const auto& entry) {
      return !entry.second.sample.is_throttled && entry.second.service_time == guest.service_time;
    });
    const Duration latency = std::max<Duration>(200us, queue_length * guest.service_time);
    const std::int64_t count = guest.sample.is_throttled ? 1 : kBootRoundInterval / latency;
    guest.sample.byte_count += count * 4096;
    guest.sample.age += kBootRoundInterval;
    guest.sample.request_count = guest.sample.read_count += count;
    guest.sample.read_time += kBootRoundInterval;
    agent_.handle_instance_report(
        {.vm = vm.id,
         .epoch = vm.epoch,
         .phase = InstancePhase::kRunning,
         .attributes = {{kBootSampleAttribute, encode_boot_sample(guest.sample)}}});
  }

  std::vector<std::string> list_throttled_guests() const {
    std::vector<std::string> names;
    for (const auto& [name, guest] : guests_) {
      if (guest.sample.is_throttled) {
        names.push_back(name);
      }
    }
    return names;
  }

  MonotonicTime now_{1h};
  BootAgent agent_;
  std::optional<BootMonitor> monitor_{std::in_place, Term(1), now_};
  std::map<std::string, GuestModel> guests_;
};

TEST_F(BootMonitorTest, StormOnOneStorageThrottlesNoBootOfAnother) {
  start_storm();
  for (const char* name : {"web-1", "web-2", "web-3"}) {
    start_guest(name, 100, 20us, "storage_enforces_epochs: true");
  }
  run_for(3s);
  EXPECT_THAT(list_throttled_guests(), ElementsAre("app-1", "app-2"));
}

TEST_F(BootMonitorTest, ThrottlesOutlastElectionAndRestartOfDaemon) {
  start_storm();
  run_for(3s);
  monitor_.reset();
  agent_ = {};
  run_for(3s);
  monitor_.emplace(Term(2), now_);
  for (int round = 0; round < 20; ++round) {
    run_for(kBootRoundInterval);
    ASSERT_THAT(list_throttled_guests(), ElementsAre("app-1", "app-2")) << "round=" << round;
  }
}

TEST_F(BootMonitorTest, HostReleasesItsGuestsWithoutLeader) {
  start_storm();
  run_for(3s);
  monitor_.reset();
  run_for(11s);
  EXPECT_THAT(list_throttled_guests(), IsEmpty());
}

TEST_F(BootMonitorTest, DeadlineCountsFromFault) {
  for (const char* name : {"db-1", "db-2", "app-1", "app-2"}) {
    start_vm(name, "r2-h1", 16, fmt::format("priority: {} boot_ms: 1", name[0] == 'd' ? 900 : 500));
    guests_[name] = {400us};
  }
  execute(
      "set_rule { rule { name: 'pin' kind: REQUIRED_LOCATION hosts: ['r1-h1', 'r2-h1'] "
      "vms: ['db-1', 'db-2', 'app-1', 'app-2'] } }");
  fence_host("r2-h1");
  const std::int64_t fault_time_ms =
      get_state().get_data().incidents.get_failures()[0]->fault_time_ms();
  advance_time(fault_time_ms + 100'000 - get_time_ms());
  settle();
  run_for(3s);
  EXPECT_THAT(list_throttled_guests(), ElementsAre("app-1", "app-2"));
  run_for(7500ms);
  EXPECT_THAT(list_throttled_guests(), IsEmpty());
}

TEST_F(BootMonitorTest, HostReleasesDueGuestAgainstDecisionsOfLeader) {
  start_storm();
  run_for(3s);
  monitor_.reset();
  boot_pb::Decision decision;
  decision.add_throttled_vms(get_vm("app-1").id.get_value());
  boot_pb::Estimate& estimate = *decision.add_estimates();
  estimate.set_storage_key(get_storage_key(get_state(), get_vm("app-1")));
  const auto repeat_decision = [&](Duration lead_time, int second_count) {
    estimate.set_lead_time_ms(to_milliseconds(lead_time));
    for (int second = 0; second < second_count; ++second) {
      agent_.handle_decision(decision, now_);
      run_for(1s);
    }
  };
  repeat_decision(40s, 65);
  EXPECT_THAT(list_throttled_guests(), ElementsAre("app-1"));
  repeat_decision(40s, 3);
  EXPECT_THAT(list_throttled_guests(), IsEmpty());
  repeat_decision(0s, 3);
  EXPECT_THAT(list_throttled_guests(), IsEmpty());
}

TEST_F(BootMonitorTest, StopAndSettingEndThrottle) {
  start_storm();
  run_for(3s);
  execute("disable_vm { vm: 'app-1' }");
  run_for(kBootRoundInterval);
  EXPECT_THAT(list_throttled_guests(), ElementsAre("app-2"));
  execute("update_settings { settings { boot_admission: false } }");
  run_for(kBootRoundInterval);
  EXPECT_THAT(list_throttled_guests(), IsEmpty());
}

}  // namespace
}  // namespace qfence

#include "simulation/boot_storm_run.h"

#include "base/instrumentation.h"
#include "core/state/readiness/readiness.h"
#include "simulation/progress_checker.h"
#include "simulation/violation.h"

namespace qfence {
namespace {

constexpr std::size_t kMinHostCount = 5;  // A majority remains while a second daemon is down.
constexpr std::size_t kMaxHostCount = 9;
constexpr std::size_t kStormVmCount = 13;
constexpr std::size_t kMaxChainLength = 3;
// No dependent yields sooner: 95 s after the last renewal, less 5 s for each level behind it.
constexpr Duration kMinYieldTime = 80s;
// The fault is dated by a renewal, and a throttle ends with a message and a sample.
constexpr Duration kDeadlineTolerance = 1s;

class BootStormRun {
 public:
  explicit BootStormRun(const SimulationOptions& options) : cluster_(options) {}

  std::uint64_t run_storm() {
    settle_cluster(cluster_, {}, "the start");
    cluster_.advance_time(5s);  // A host that has only just joined gets no VM.
    add_vms();
    add_boot_costs();
    boots_.clear_times();
    environment_.trace_event("FAULT host {} loses power", lost_host_);
    fault_time_ = environment_.get_time();
    cluster_.get_host(lost_host_).cut_power();
    cluster_.run_until([&] { return boots_.get_times(storm_vms_.front()).start.has_value(); },
                       kP3Limit);
    const Duration max_interval = random_.draw_element<Duration>({6s, 12s, 25s, 1h});
    schedule_leader_change(max_interval);
    cluster_.advance_time(fault_time_ + kP3Limit - environment_.get_time());
    check_storm();
    check_dependents();
    return random_.draw_bits() ^ environment_.scheduler.count_tasks();
  }

 private:
  void add_vms() {
    for (std::size_t index = 1; index <= kStormVmCount; ++index) {
      storm_vms_.push_back(fmt::format("db{}", index));
    }
    chain_.push_back(random_.draw_element(storm_vms_));
    for (std::size_t count = random_.draw_index(kMaxChainLength + 1); count > 0; --count) {
      chain_.push_back(fmt::format("app{}", chain_.size()));
    }
    std::set<std::string> names(storm_vms_.begin(), storm_vms_.end());
    names.insert(chain_.begin(), chain_.end());
    cluster_pb::Command command;
    for (const std::string& name : names) {
      cluster_pb::VmSpec& spec = *command.mutable_apply_vms()->add_vms() = make_vm_spec(name, 512);
      spec.set_boot_ms(1);
      spec.set_priority(random_.draw_element<std::uint32_t>({100, 500, 500, 900}));
      spec.add_initial_hosts(make_host_spec(lost_host_).name());
    }
    cluster_.commit_change(cluster_.find_leader(), command);
    settle_cluster(cluster_, {}, "the registration");
    QFENCE_REQUIRE(cluster_.get_state().get_vm_ids(lost_host_).size() == names.size(),
                   "host {} did not get every VM", lost_host_);
    for (std::size_t index = 1; index < chain_.size(); ++index) {
      cluster_pb::Rule& rule = *command.mutable_set_rule()->mutable_rule() = {};
      rule.set_name(fmt::format("order{}", index));
      rule.set_kind(cluster_pb::Rule::START_AFTER);
      rule.add_vms(chain_[index]);
      rule.add_after(chain_[index - 1]);
      cluster_.commit_change(cluster_.find_leader(), command);
    }
    cluster_.advance_time(5s);
  }

  // Without admission, the first writes would take 10% to 75% of the time that the lease leaves.
  void add_boot_costs() {
    const Duration available_time =
        from_milliseconds(kBootAdmissionDeadlineMs) - cluster_.get_options().lease;
    const Duration loader_time = random_.draw_duration(available_time / 10, available_time * 3 / 4);
    const BootCost cost{4000, random_.draw_element<double>({4000, 20'000}),
                        random_.draw_element<double>({4, 12, 40})};
    boots_.set_storage(kStormVmCount * cost.loader_request_count / to_seconds(loader_time),
                       random_.draw_duration(100us, 500us));
    for (const std::string& vm : storm_vms_) {
      boots_.set_cost(vm, cost);
    }
    for (std::size_t index = 1; index < chain_.size(); ++index) {
      boots_.set_cost(chain_[index], {.is_never_ready = random_.draw_percent(30)});
    }
    environment_.trace_event("the first writes need {} ms; {} requests follow at depth {}",
                             to_milliseconds(loader_time), cost.system_request_count,
                             cost.system_depth);
  }

  // The leader's daemon restarts, or pauses until another host leads.
  void schedule_leader_change(Duration max_interval) {
    environment_.scheduler.schedule_task(random_.draw_duration(5s, max_interval), [=, this] {
      if (const HostId leader = cluster_.find_leader(); leader.is_set()) {
        SimulatedHost& host = cluster_.get_host(leader);
        const Duration duration = random_.draw_duration(1s, 3s);
        environment_.trace_event("FAULT leader {} is down for {} ms", leader,
                                 to_milliseconds(duration));
        if (random_.draw_percent(50)) {
          host.get_daemon().pause_process(duration);
        } else {
          host.get_daemon().kill_process();
          environment_.scheduler.schedule_task(duration, [&host] { host.start_processes(); });
        }
      }
      schedule_leader_change(max_interval);
    });
  }

  void check_storm() {
    for (const std::string& vm : storm_vms_) {
      const SimulatedBoots::Times& times = boots_.get_times(vm);
      QFENCE_REQUIRE(times.first_write, "P3: two minutes after the fault, {} has not written", vm);
      QFENCE_REQUIRE(times.last_throttle.value_or(fault_time_) - fault_time_ <=
                         from_milliseconds(kBootAdmissionDeadlineMs) + kDeadlineTolerance,
                     "P3: {} is throttled beyond the deadline", vm);
      if (times.last_throttle && *times.first_write - fault_time_ > kMinYieldTime) {
        QFENCE_PROBE("boot_throttled_until_due");
      }
    }
  }

  void check_dependents() {
    for (std::size_t index = 1; index < chain_.size(); ++index) {
      const std::optional<TrueTime> start = boots_.get_times(chain_[index]).start;
      QFENCE_REQUIRE(start, "P3: two minutes after the fault, {} waits for its dependency",
                     chain_[index]);
      const Vm& dependency = *cluster_.get_state().find_vm(chain_[index - 1]);
      if (dependency.readiness != Readiness::kReady ||
          *start < boots_.get_times(chain_[index - 1]).end) {
        QFENCE_PROBE("dependent_yields_to_deadline");
        QFENCE_REQUIRE(*start - fault_time_ >= kMinYieldTime,
                       "{} starts {} ms after the fault, before its dependency is ready",
                       chain_[index], to_milliseconds(*start - fault_time_));
      }
    }
  }

  SimulatedCluster cluster_;
  Environment& environment_ = cluster_.get_environment();
  Random& random_ = environment_.random;
  SimulatedBoots& boots_ = environment_.boots;
  const HostId lost_host_ = random_.draw_element(cluster_.get_voters());
  std::vector<std::string> storm_vms_;
  std::vector<std::string> chain_;  // Each VM starts after the previous one.
  TrueTime fault_time_{};
};

}  // namespace

std::uint64_t run_boot_storm(const SimulationOptions& options) {
  Random random(options.seed);
  return BootStormRun({.seed = options.seed,
                       .host_count = std::clamp(options.host_count, kMinHostCount, kMaxHostCount),
                       .lease = random.draw_element<Duration>({12s, 45s}),
                       .is_tracing = options.is_tracing})
      .run_storm();
}

}  // namespace qfence

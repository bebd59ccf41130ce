#include "core/forecast/recovery_forecast.h"

#include <map>
#include <queue>

#include "core/forecast/storage_queue.h"
#include "core/placement/start_gate.h"
#include "core/state/datastores/iscsi_fence.h"
#include "core/state/datastores/storage_fence.h"
#include "core/state/readiness/ready_check.h"
#include "core/state/vm_lifecycle.h"

namespace qfence {
namespace {

// Assumes that each storage fence succeeds. An early release_ms includes the drain time after it.
std::int64_t predict_io_drain_ms(const ClusterState& state, const Vm& vm, std::int64_t release_ms) {
  const bool is_early = release_ms <= state.get_settings().lease_ms();
  const bool has_drain =
      needs_io_drain(*vm.spec) &&
      (!has_storage_barrier(state, vm) || (!is_early && has_drain_after_fence(state, vm)));
  return has_drain ? state.get_settings().io_drain_ms() : 0;
}

}  // namespace

// A discrete-event simulation of one recovery. A VM is an index into the restarts, so of two
// simultaneous events, that of the higher priority is first.
class RecoveryForecaster::Simulation {
 public:
  Simulation(const RecoveryForecaster& forecaster, const std::set<HostId>& failed_hosts,
             const std::vector<PlannedRestart>& restarts);

  std::vector<VmForecast> run_events() &&;

 private:
  enum class EventType {
    kSlotEnd,
    kGateEnd,
    kUnblocked,
    kHoldEnd,
    kThrottleEnd,
    kRunning,
    kBootStepEnd
  };
  struct Event {
    std::int64_t time_ms = 0;
    EventType type = EventType::kUnblocked;
    std::size_t index = 0;
    std::uint32_t rule_index = 0;  // These two are for kGateEnd.
    std::size_t dependency_index = 0;

    auto operator<=>(const Event&) const = default;
  };
  // One START_AFTER rule, as far as its VMs are restarted.
  struct Gate {
    std::vector<std::size_t> dependents;
    std::set<std::size_t> unready_dependencies;
    std::size_t unlaunched_count = 0;
    std::int64_t timer_end_ms = 0;  // Of boot_window_ms.
    std::size_t timer_index = 0;
    std::int64_t timeout_ms = 0;
    std::int64_t deadline_ms = INT64_MAX;  // By which P3 needs its dependencies started.
  };
  // max_starts_per_host or max_starts_per_cluster.
  struct Throttle {
    std::size_t booting_count = 0;
    std::set<std::size_t> waiting_vms;

    bool can_admit(std::size_t limit) const {
      return !waiting_vms.empty() && (limit == 0 || booting_count < limit);
    }
  };
  struct Restart {
    BootEstimate boot;
    HostId host;
    std::uint32_t priority = 0;
    std::set<std::uint32_t> closed_gates;
    bool has_host_slot = false;
    bool has_started = false;
    int boot_step_count = 0;  // Its own duration, and its turn on the storage.
  };

  std::span<const std::uint32_t> get_awaiting_rules(std::size_t index) const;
  void propagate_deadlines();
  void mark_unmeasured_storage();
  bool is_movable(std::size_t index) const;
  std::int64_t get_deadline_ms(std::size_t index) const;
  std::int64_t get_timer_end_ms(std::size_t index) const;
  void handle_event(const Event& event);
  void end_gate(const Gate& gate, std::uint32_t rule_index, std::size_t dependency_index);
  std::uint32_t get_throttled_priority() const;
  std::int64_t get_hold_end_ms(std::size_t index) const;
  void take_host_slots(Throttle& throttle);
  void admit_starts(HostId host);
  void start_vm(std::size_t index);
  void begin_boot(std::size_t index);
  void end_boot_step(std::size_t index);

  const RecoveryForecaster& forecaster_;
  const ClusterState& state_ = forecaster_.state_;
  const RuleSet& rule_set_ = state_.get_rule_set();
  LaunchQueues launches_;
  std::vector<VmForecast> forecasts_;
  std::vector<Restart> restarts_;
  std::map<std::uint32_t, Gate> gates_;
  std::map<HostId, Throttle> host_throttles_;
  std::set<std::size_t> throttled_vms_;  // The waiting VMs of all of those.
  Throttle cluster_throttle_;            // Its waiting VMs have a slot of their host.
  std::map<std::int64_t, StorageQueue> storages_;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::int64_t now_ms_ = 0;
};

RecoveryForecaster::Simulation::Simulation(const RecoveryForecaster& forecaster,
                                           const std::set<HostId>& failed_hosts,
                                           const std::vector<PlannedRestart>& restarts)
    : forecaster_(forecaster), launches_(forecaster.launch_speeds_, failed_hosts) {
  for (std::size_t index = 0; index < restarts.size(); ++index) {
    const auto& [vm, release_ms, destination] = restarts[index];
    const BootEstimate boot = forecaster.boot_model_.estimate_boot(*vm);
    const std::int64_t drained_ms = release_ms + predict_io_drain_ms(state_, *vm, release_ms);
    forecasts_.push_back({vm, boot.basis, release_ms, drained_ms, drained_ms});
    restarts_.push_back({boot, destination, rule_set_.get_effective_priority(*vm)});
    for (const std::uint32_t rule_index : get_awaiting_rules(index)) {
      Gate& gate = gates_[rule_index];
      gate.unlaunched_count += gate.unready_dependencies.insert(index).second ? 1 : 0;
    }
  }
  for (std::size_t index = 0; index < restarts.size(); ++index) {
    for (const std::uint32_t rule_index : rule_set_.get_rule_indexes(restarts[index].vm->id)) {
      if (const auto gate = gates_.find(rule_index); gate != gates_.end()) {
        gate->second.dependents.push_back(index);
        restarts_[index].closed_gates.insert(rule_index);
      }
    }
    if (restarts_[index].closed_gates.empty()) {
      events_.push({forecasts_[index].drained_ms, EventType::kUnblocked, index});
    }
  }
  propagate_deadlines();
  mark_unmeasured_storage();
}

void RecoveryForecaster::Simulation::mark_unmeasured_storage() {
  std::map<std::optional<std::int64_t>, std::int64_t> boot_counts;
  for (const Restart& restart : restarts_) {
    ++boot_counts[restart.boot.storage_key];
  }
  for (std::size_t index = 0; index < restarts_.size(); ++index) {
    const std::optional<std::int64_t> key = restarts_[index].boot.storage_key;
    forecasts_[index].is_storage_unmeasured =
        key && !forecaster_.boot_model_.is_storage_measured(*key, boot_counts[key]);
    if (key && forecasts_[index].is_storage_unmeasured) {
      forecasts_[index].max_storage_ms =
          forecaster_.boot_model_.find_max_storage_ms(*key, boot_counts[key]);
    }
  }
}

bool RecoveryForecaster::Simulation::is_movable(std::size_t index) const {
  return std::ranges::all_of(
      rule_set_.get_rule_indexes(forecasts_[index].vm->id), [&](std::uint32_t rule_index) {
        return rule_set_.rules[rule_index].definition.kind() == cluster_pb::Rule::START_AFTER;
      });
}

std::vector<VmForecast> RecoveryForecaster::Simulation::run_events() && {
  while (true) {
    StorageQueue* next_storage = nullptr;
    now_ms_ = events_.empty() ? INT64_MAX : events_.top().time_ms;
    for (auto& [key, storage] : storages_) {
      if (const auto end_ms = storage.get_next_end_ms(); end_ms && *end_ms <= now_ms_) {
        next_storage = &storage;
        now_ms_ = *end_ms;
      }
    }
    if (next_storage != nullptr) {
      end_boot_step(next_storage->end_next_boot());
    } else if (!events_.empty()) {
      const Event event = events_.top();
      events_.pop();
      handle_event(event);
    } else {
      return std::move(forecasts_);
    }
  }
}

std::span<const std::uint32_t> RecoveryForecaster::Simulation::get_awaiting_rules(
    std::size_t index) const {
  const auto entry = forecaster_.awaiting_rules_.find(forecasts_[index].vm->id);
  return entry != forecaster_.awaiting_rules_.end() ? std::span(entry->second)
                                                    : std::span<const std::uint32_t>();
}

// Each round passes one level of the chains, until no deadline is left to shorten.
void RecoveryForecaster::Simulation::propagate_deadlines() {
  for (bool has_changed = true; std::exchange(has_changed, false);) {
    for (auto& [rule_index, gate] : gates_) {
      for (const std::size_t index : gate.dependents) {
        const auto deadline_ms =
            std::max<std::int64_t>(0, get_deadline_ms(index) - kLevelAllowanceMs);
        has_changed = has_changed || deadline_ms < gate.deadline_ms;
        gate.deadline_ms = std::min(gate.deadline_ms, deadline_ms);
      }
    }
  }
}

// When the VM stops waiting for the readiness of others; see DependencyWait.
std::int64_t RecoveryForecaster::Simulation::get_deadline_ms(std::size_t index) const {
  std::int64_t deadline_ms = kRunDeadlineMs - kLastLaunchAllowanceMs;
  for (const std::uint32_t rule_index : get_awaiting_rules(index)) {
    deadline_ms = std::min(deadline_ms, gates_.at(rule_index).deadline_ms);
  }
  return deadline_ms;
}

std::int64_t RecoveryForecaster::Simulation::get_timer_end_ms(std::size_t index) const {
  const VmForecast& forecast = forecasts_[index];
  return forecast.running_ms +
         (forecast.vm->spec->ready_check().empty() ? state_.get_settings().boot_window_ms() : 0);
}

void RecoveryForecaster::Simulation::handle_event(const Event& event) {
  const std::size_t index = event.index;
  VmForecast& forecast = forecasts_[index];
  Restart& restart = restarts_[index];
  switch (event.type) {
    case EventType::kGateEnd:
      if (restart.closed_gates.erase(event.rule_index) != 0 && restart.closed_gates.empty()) {
        if (now_ms_ > forecast.drained_ms) {
          forecast.unblocked_ms = now_ms_;
          forecast.dependency_index = event.dependency_index;
        }
        events_.push({forecast.unblocked_ms, EventType::kUnblocked, index});
      }
      return;
    case EventType::kUnblocked:
      if (!restart.host.is_set()) {
        restart.host = launches_.choose_fastest_host();
      } else if (is_movable(index)) {
        restart.host = launches_.redirect_start(restart.host);
      }
      launches_.reserve_launch(restart.host);
      host_throttles_[restart.host].waiting_vms.insert(index);
      throttled_vms_.insert(index);
      admit_starts(restart.host);
      if (!restart.has_started) {
        events_.push({std::max(now_ms_, get_hold_end_ms(index)), EventType::kHoldEnd, index});
        events_.push({std::max(now_ms_, forecast.release_ms +
                                            get_throttle_duration_ms(state_, *forecast.vm)),
                      EventType::kThrottleEnd, index});
      }
      return;
    case EventType::kHoldEnd:
      admit_starts(restart.host);
      return;
    case EventType::kThrottleEnd:
      if (!restart.has_started) {
        start_vm(index);
      }
      return;
    case EventType::kRunning:
      begin_boot(index);
      return;
    case EventType::kBootStepEnd:
      end_boot_step(index);
      return;
    case EventType::kSlotEnd:
      --host_throttles_[restart.host].booting_count;
      --cluster_throttle_.booting_count;
      admit_starts(restart.host);
      return;
  }
}

// Once each dependency runs, the gate ends at its timeout or deadline; once each is ready, at once.
void RecoveryForecaster::Simulation::end_gate(const Gate& gate, std::uint32_t rule_index,
                                              std::size_t dependency_index) {
  for (const std::size_t index : gate.dependents) {
    const std::int64_t end_ms =
        gate.unready_dependencies.empty()
            ? now_ms_
            : std::max(now_ms_, std::min(gate.timeout_ms, get_deadline_ms(index)));
    events_.push({std::max(end_ms, gate.timer_end_ms), EventType::kGateEnd, index, rule_index,
                  gate.timer_end_ms > end_ms ? gate.timer_index : dependency_index});
  }
}

std::uint32_t RecoveryForecaster::Simulation::get_throttled_priority() const {
  return throttled_vms_.empty() ? 0 : restarts_[*throttled_vms_.begin()].priority;
}

// Until then, the VM waits on any host while a throttle holds a higher priority; see StartGate.
std::int64_t RecoveryForecaster::Simulation::get_hold_end_ms(std::size_t index) const {
  return forecasts_[index].release_ms + get_throttle_duration_ms(state_, *forecasts_[index].vm) / 2;
}

void RecoveryForecaster::Simulation::take_host_slots(Throttle& throttle) {
  while (throttle.can_admit(state_.get_settings().max_starts_per_host())) {
    const std::size_t index = *throttle.waiting_vms.begin();
    if (restarts_[index].priority < get_throttled_priority() && now_ms_ < get_hold_end_ms(index)) {
      return;
    }
    throttle.waiting_vms.erase(index);
    throttled_vms_.erase(index);
    ++throttle.booting_count;
    restarts_[index].has_host_slot = true;
    cluster_throttle_.waiting_vms.insert(index);
  }
}

void RecoveryForecaster::Simulation::admit_starts(HostId host) {
  std::uint32_t priority = get_throttled_priority();
  take_host_slots(host_throttles_[host]);
  while (!throttled_vms_.empty() && get_throttled_priority() != priority) {
    priority = get_throttled_priority();
    for (auto& [other_host, throttle] : host_throttles_) {
      take_host_slots(throttle);
    }
  }
  while (cluster_throttle_.can_admit(state_.get_settings().max_starts_per_cluster())) {
    start_vm(*cluster_throttle_.waiting_vms.begin());
  }
}

void RecoveryForecaster::Simulation::start_vm(std::size_t index) {
  Restart& restart = restarts_[index];
  Throttle& throttle = host_throttles_[restart.host];
  throttle.waiting_vms.erase(index);
  throttled_vms_.erase(index);
  throttle.booting_count += restart.has_host_slot ? 0 : 1;
  cluster_throttle_.waiting_vms.erase(index);
  ++cluster_throttle_.booting_count;
  restart.has_started = true;
  forecasts_[index].start_ms = now_ms_;
  events_.push({launches_.add_launch(restart.host, now_ms_), EventType::kRunning, index});
}

void RecoveryForecaster::Simulation::begin_boot(std::size_t index) {
  VmForecast& forecast = forecasts_[index];
  Restart& restart = restarts_[index];
  forecast.running_ms = now_ms_;
  forecast.booted_ms = now_ms_ + restart.boot.duration_ms;
  events_.push({forecast.booted_ms, EventType::kBootStepEnd, index});
  restart.boot_step_count = 1;
  if (const auto key = restart.boot.storage_key; key && restart.boot.storage_ms > 0) {
    // Without admission, all boots share the storage equally.
    const cluster_pb::Settings& settings = state_.get_settings();
    const bool has_order = settings.boot_admission() || settings.max_boots_per_datastore() != 0;
    storages_[*key].add_boot(index, has_order ? restart.priority : 0, restart.boot.storage_ms,
                             now_ms_);
    ++restart.boot_step_count;
  }
  for (const std::uint32_t rule_index : get_awaiting_rules(index)) {
    Gate& gate = gates_.at(rule_index);
    if (const std::int64_t end_ms = get_timer_end_ms(index); end_ms >= gate.timer_end_ms) {
      gate.timer_end_ms = end_ms;
      gate.timer_index = index;
    }
    gate.timeout_ms = std::max(gate.timeout_ms, now_ms_ + get_ready_timeout_ms(*forecast.vm->spec));
    if (--gate.unlaunched_count == 0) {
      const auto get_booted_ms = [&](std::size_t other) { return forecasts_[other].booted_ms; };
      end_gate(gate, rule_index, std::ranges::max(gate.unready_dependencies, {}, get_booted_ms));
    }
  }
}

void RecoveryForecaster::Simulation::end_boot_step(std::size_t index) {
  if (--restarts_[index].boot_step_count > 0) {
    return;
  }
  forecasts_[index].ready_ms = now_ms_;
  events_.push({std::max(now_ms_, get_timer_end_ms(index)), EventType::kSlotEnd, index});
  for (const std::uint32_t rule_index : get_awaiting_rules(index)) {
    Gate& gate = gates_.at(rule_index);
    gate.unready_dependencies.erase(index);
    if (gate.unready_dependencies.empty()) {
      end_gate(gate, rule_index, index);
    }
  }
}

// A wait for the storage also delays dependents, so it is added to the last VM's time.
std::size_t count_unconfirmed_vms(const std::vector<VmForecast>& forecasts,
                                  std::int64_t objective_ms) {
  std::int64_t reserve_ms = objective_ms;
  for (const VmForecast& forecast : forecasts) {
    reserve_ms = std::min(reserve_ms, objective_ms - forecast.ready_ms);
  }
  return std::ranges::count_if(forecasts, [&](const VmForecast& forecast) {
    return forecast.ready_ms <= objective_ms &&
           (forecast.basis == BootBasis::kUnmeasured ||
            (forecast.is_storage_unmeasured &&
             forecast.max_storage_ms.value_or(INT64_MAX) > reserve_ms));
  });
}

RecoveryForecaster::RecoveryForecaster(const ClusterState& state, const HostHealth& health)
    : state_(state), launch_speeds_(measure_launch_speeds(state, health)), boot_model_(state) {
  const std::vector<ResolvedRule>& rules = state.get_rule_set().rules;
  for (std::uint32_t rule_index = 0; rule_index < rules.size(); ++rule_index) {
    for (const VmId id : std::set(rules[rule_index].after.begin(), rules[rule_index].after.end())) {
      awaiting_rules_[id].push_back(rule_index);
    }
  }
}

std::vector<VmForecast> RecoveryForecaster::forecast_recovery(
    const std::set<HostId>& failed_hosts, std::vector<PlannedRestart> restarts) const {
  if (std::ranges::all_of(launch_speeds_.destinations,
                          [&](HostId id) { return failed_hosts.contains(id); })) {
    return {};
  }
  std::map<std::uint32_t, std::vector<PlannedRestart>, std::greater<>> restarts_by_priority;
  for (const PlannedRestart& restart : std::exchange(restarts, {})) {
    restarts_by_priority[state_.get_rule_set().get_effective_priority(*restart.vm)].push_back(
        restart);
  }
  for (const auto& [priority, group] : restarts_by_priority) {
    std::ranges::copy(group, std::back_inserter(restarts));
  }
  return Simulation(*this, failed_hosts, restarts).run_events();
}

}  // namespace qfence

#include "simulation/simulated_watchdog.h"

#include "base/instrumentation.h"
#include "core/lease/timers.h"
#include "core/state/guests/guest_texts.h"
#include "simulation/violation.h"

namespace qfence {
namespace {

void update_status(InstanceReport& report, const std::function<void(SupervisorStatus&)>& change) {
  SupervisorStatus status = decode_supervisor_status(report);
  change(status);
  report.attributes[kStatusAttribute] = status.SerializeAsString();
}

SupervisorDirectives decode_directives(const InstanceRequest& request) {
  SupervisorDirectives directives;
  if (const auto entry = request.attributes.find(kDirectivesAttribute);
      entry != request.attributes.end()) {
    directives.ParseFromString(entry->second);
  }
  return directives;
}

constexpr Duration kSocketDelay = 50us;
constexpr std::size_t kStalledStoragePercent = 30;
constexpr Duration kPingTimeout = 2s;
constexpr Duration kMaxResetLatency = 45ms;
// How long after a power loss a write can still land: the fence margin less the drift of two
// clocks, and for a libvirt VM on storage without epochs also the I/O drain time.
constexpr Duration kMaxLandingDelay = 300ms;
constexpr Duration kMaxUndrainedLandingDelay = 10s;

}  // namespace

WatchdogCoreConfig make_watchdog_config(Duration countdown) {
  if (countdown == 0s) {
    return {};
  }
  return {.reset_latency = 2 * countdown + 500ms,
          .extra_stop_budget = countdown + 500ms,
          .min_stop_budget = 2500ms};
}

Duration get_min_lease(Duration countdown) {
  const WatchdogCoreConfig config = make_watchdog_config(countdown);
  return countdown == 0s ? 0s
                         : derive_min_lease(config.reset_latency, config.extra_stop_budget,
                                            config.min_stop_budget);
}

SimulatedWatchdog::SimulatedWatchdog(Environment& environment, HostId host, Resources capacity,
                                     Duration device_countdown, const DriftingClock& clock,
                                     Callbacks callbacks)
    : environment_(environment),
      host_(host),
      capacity_(capacity),
      device_countdown_(device_countdown),
      clock_(clock),
      callbacks_(std::move(callbacks)),
      thread_(environment.scheduler, [this] { run_step(); }),
      slot_writers_(environment, [this](const SlotWriterAnswer& answer) {
        thread_.post_task(kSocketDelay,
                          [this, answer] { core_->handle_slot_answer(answer, get_now()); });
      }) {}

void SimulatedWatchdog::start_process() {
  WatchdogCoreConfig config = make_watchdog_config(device_countdown_);
  config.seed = environment_.random.draw_bits();
  core_.emplace(config);
  thread_.set_alive(true);
  slot_writers_.set_alive(true);
  has_earlier_instances_ = true;
  for (const auto& [key, process] : processes_) {
    perform_action({InstanceOperation::kKill, {.vm = key.first, .epoch = key.second}});
  }
  thread_.post_task(kSocketDelay, [] {});
}

void SimulatedWatchdog::kill_process() {
  if (has_open_device()) {
    schedule_reset(environment_.get_time() + device_countdown_);  // The exit is a keepalive.
  }
  thread_.set_alive(false);
  slot_writers_.set_alive(false);
  mark_.reset();
}

// The daemon's hypervisor driver marks a watchdog that does not answer its pings.
void SimulatedWatchdog::pause_process(Duration duration) {
  if (has_open_device()) {
    schedule_reset(std::min(reset_time_, environment_.get_time() + device_countdown_));
  }
  thread_.pause_for(duration);
  thread_.run_task([] {});  // The first keepalive after the pause.
  environment_.scheduler.schedule_task(kPingTimeout, [this] {
    if (thread_.is_alive() && thread_.is_paused()) {
      WatchdogStatus status = core_->get_status();
      status.is_unresponsive = true;
      callbacks_.notify_daemon(status, {});
      send_connect();
    }
  });
}

void SimulatedWatchdog::cut_power() {
  kill_process();
  for (auto& [key, process] : processes_) {
    const bool needs_io_drain =
        !process.spec->libvirt_xml().empty() && !process.spec->storage_enforces_epochs();
    process.is_executing = false;
    update_writing(key, process, needs_io_drain ? kMaxUndrainedLandingDelay : kMaxLandingDelay);
  }
  processes_.clear();
  orphan_writers_.clear();
  set_filter(false);
  disarmed_generation_.reset();
  reset_time_ = TrueTime::max();
}

void SimulatedWatchdog::crash_vm() {
  if (!processes_.empty()) {
    const auto index =
        static_cast<std::ptrdiff_t>(environment_.random.draw_index(processes_.size()));
    const auto& [key, process] = *std::next(processes_.begin(), index);
    if (!process.spec->libvirt_xml().empty() && environment_.random.draw_percent(50)) {
      return hang_guest(key.first);
    }
    end_process(key, StopCause::kCrashed);
  }
}

void SimulatedWatchdog::hang_guest(VmId vm) {
  if (const auto process = processes_.lower_bound({vm, Epoch()});
      process != processes_.end() && process->first.first == vm && process->second.is_writing &&
      environment_.get_time() - process->second.launch_time >= process->second.min_uptime) {
    QFENCE_PROBE("guest_restarted_after_hang");
    update_status(process->second.report, [](SupervisorStatus& status) {
      status.set_failure_kind(supervisor_pb::Failure::GUEST_HUNG);
    });
    end_process(process->first, StopCause::kCrashed, "its agent stopped answering");
  }
}

void SimulatedWatchdog::crash_vm(VmId vm) {
  if (const auto process = processes_.lower_bound({vm, Epoch()});
      process != processes_.end() && process->first.first == vm) {
    end_process(process->first, StopCause::kCrashed);
  }
}

void SimulatedWatchdog::snapshot_guest() {
  for (auto& [key, process] : processes_) {
    if (process.follows_devices && process.is_writing && environment_.random.draw_percent(70)) {
      QFENCE_PROBE("guest_devices_reported");
      std::vector<std::string>& chain = process.overlay_paths;
      if (chain.size() > 1 && environment_.random.draw_percent(40)) {
        chain.pop_back();  // A block commit.
      } else {
        chain.push_back(environment_.images.make_overlay_path());
      }
      const std::string& path = chain.back();
      environment_.images.record_switch(key.first, path, host_, process.incarnation);
      environment_.trace_event("host {} {} switches to {}", host_, process.spec->name(), path);
      update_status(process.report, [&](SupervisorStatus& status) {
        status.set_devices(fmt::format(
            "<domain><devices><disk type='block'><source dev='{}'/><target dev='vda'/></disk>"
            "</devices></domain>",
            path));
        status.set_device_sequence(++process.device_sequence);
      });
      return send_report(process.report);
    }
  }
}

void SimulatedWatchdog::send_connect() {
  thread_.run_task([this] { callbacks_.notify_daemon(core_->get_status(), core_->get_reports()); });
}

void SimulatedWatchdog::send_policy(const WatchdogPolicy& policy) {
  thread_.post_task(kSocketDelay, [this, policy] { core_->handle_policy(policy, get_now()); });
}

void SimulatedWatchdog::send_extension(const LeaseExtension& extension) {
  thread_.post_task(kSocketDelay,
                    [this, extension] { core_->handle_extension(extension, get_now()); });
}

void SimulatedWatchdog::send_command(const InstanceCommand& command) {
  thread_.post_task(kSocketDelay, [this, command] {
    InstanceRequest request{.incarnation = command.incarnation,
                            .vm = command.vm,
                            .epoch = command.epoch,
                            .goal = command.goal};
    request.is_forced = command.is_forced;
    request.is_withdrawal = command.is_withdrawal;
    request.attributes = command.attributes;
    request.target_epoch = command.target_epoch;
    if (command.spec) {
      specs_[command.vm] = command.spec;
      request.launch.is_guest = !command.spec->libvirt_xml().empty();
    }
    core_->handle_request(request);
  });
}

void SimulatedWatchdog::send_mark(const LastPersistedRaftState& mark) {
  if (thread_.is_alive()) {
    mark_ = mark;
  }
}

void SimulatedWatchdog::run_step() {
  if (has_earlier_instances_ && processes_.empty() && !is_filter_closed_) {
    has_earlier_instances_ = false;
    core_->handle_earlier_instances_gone();
  }
  core_->handle_filter_state(is_filter_sealed_);
  core_->handle_freeze_blocker(find_freeze_blocker());
  const WatchdogOutput output = core_->take_output(get_now());
  for (const LeaseExtension& extension : output.extensions) {
    const TrueTime deadline = clock_.to_true_time(extension.deadline);
    QFENCE_REQUIRE(
        get_now() < extension.deadline - make_watchdog_config(device_countdown_).reset_latency,
        "P2: host {} logs a deadline that permits no keepalive", host_);
    environment_.writes.record_deadline(host_, extension.incarnation, deadline);
    environment_.scheduler.schedule_task(deadline - environment_.get_time(),
                                         [this] { check_deadline(); });
  }
  if (!has_earlier_instances_) {
    set_reset_timer(output.reset_time);
  }
  if (output.status) {
    const WatchdogStatus& status = *output.status;
    environment_.trace_event(
        "host {} watchdog phase={} incarnation={} disarmed={} generation={} in_force={} "
        "blocker='{}' reason='{}'",
        host_, static_cast<int>(status.phase), status.incarnation, status.is_disarmed,
        status.short_lease.generation, status.short_lease.is_in_force,
        status.short_lease.blocker_detail, status.last_fence_reason);
    if (status.incarnation.is_set()) {
      environment_.short_leases.record_status(host_, status.incarnation, status.short_lease);
    }
    if (status.is_disarmed) {
      disarmed_generation_ = status.arm_generation;
    } else if (status.phase == WatchdogPhase::kUnbound ||
               status.arm_generation > disarmed_generation_) {
      disarmed_generation_.reset();
      check_deadline();
    }
  }
  if (!has_earlier_instances_) {
    set_filter(output.block_time && *output.block_time <= get_now());
  } else if (is_filter_closed_ &&
             reset_time_ > environment_.get_time() + device_countdown_ + kMaxResetLatency) {
    // A successor that finds the filter closed sends no keepalive.
    set_reset_timer(get_now());
  }
  for (const InstanceAction& action : output.actions) {
    perform_action(action);
  }
  if (output.slot_writers) {
    slot_writers_.set_writers(*output.slot_writers);
  }
  for (const SlotWriterRequest& request : output.slot_requests) {
    slot_writers_.send_request(request);
  }
  if (output.status || !output.reports.empty()) {
    callbacks_.notify_daemon(output.status, output.reports);
  }
  if (const std::optional<MonotonicTime> wakeup = core_->get_next_wakeup()) {
    thread_.request_wakeup(clock_.to_true_time(*wakeup));
  }
}

ShortLeaseBlocker SimulatedWatchdog::find_freeze_blocker() const {
  const bool is_unsafe = std::ranges::any_of(processes_, [](const auto& entry) {
    const Process& process = entry.second;
    return !process.spec->libvirt_xml().empty() &&
           (process.path == StoragePath::kUnfiltered || process.path == StoragePath::kFileTcp);
  });
  return is_unsafe ? ShortLeaseBlocker{WatchdogBlocker::kUnsafeFreeze, "a guest's storage path"}
                   : ShortLeaseBlocker();
}

// A new watchdog opens it once its predecessor's VMs are gone.
bool SimulatedWatchdog::has_open_device() const {
  return device_countdown_ > 0s && thread_.is_alive() && !has_earlier_instances_;
}

// `reset_time` is that of a device's last keepalive.
void SimulatedWatchdog::set_reset_timer(std::optional<MonotonicTime> reset_time) {
  schedule_reset(reset_time
                     ? clock_.to_true_time(*reset_time) + device_countdown_ + kMaxResetLatency
                     : TrueTime::max());
}

void SimulatedWatchdog::schedule_reset(TrueTime time) {
  if (std::exchange(reset_time_, time) == time || time == TrueTime::max()) {
    return;
  }
  environment_.scheduler.schedule_task(
      std::max(Duration(), time - environment_.get_time()), [this, time] {
        if (reset_time_ == time) {
          QFENCE_PROBE("host_reset_by_timer");
          environment_.trace_event("host {} is reset by its timer", host_);
          callbacks_.reset_host();
        }
      });
}

void SimulatedWatchdog::set_filter(bool should_close) {
  if (std::exchange(is_filter_closed_, should_close) == should_close) {
    return;
  }
  const auto set_seal = [this, should_close, count = ++filter_change_count_] {
    if (filter_change_count_ == count) {
      is_filter_sealed_ = should_close;
      for (auto& [key, process] : processes_) {
        update_writing(key, process);
      }
    }
  };
  if (should_close) {
    environment_.scheduler.schedule_task(draw_operation_time(100ms), [this, set_seal] {
      QFENCE_PROBE("watchdog_seals_filter");
      set_seal();
      thread_.run_task([] {});
    });
    return;
  }
  for (const Incarnation incarnation : std::exchange(orphan_writers_, {})) {
    QFENCE_REQUIRE(disarmed_generation_ || environment_.get_time() <
                                               environment_.writes.get_deadline(host_, incarnation),
                   "P2: host {} opens its filter to a write of incarnation {}", host_, incarnation);
  }
  set_seal();
}

void SimulatedWatchdog::report_freeze(ProcessKey key, const Process& process) {
  thread_.run_task([this, key, count = process.freeze_count,
                    progress = FreezeProgress{process.path, process.is_io_drained}] {
    if (processes_.contains(key) && processes_.at(key).freeze_count == count) {
      core_->handle_freeze_progress(key.first, key.second, progress);
    }
  });
}

void SimulatedWatchdog::check_deadline() const {
  for (const auto& [key, process] : processes_) {
    QFENCE_REQUIRE(
        !process.is_writing || disarmed_generation_ ||
            environment_.get_time() < environment_.writes.get_deadline(host_, process.incarnation),
        "P2: {} writes on host {} without a lease", process.spec->name(), host_);
  }
}

void SimulatedWatchdog::perform_action(const InstanceAction& action) {
  const ProcessKey key{action.request.vm, action.request.epoch};
  const auto start_executing =
      [this, key, is_launch = action.operation != InstanceOperation::kResume](Process& process) {
        process.is_executing = true;
        update_writing(key, process);
        report_phase(key, InstancePhase::kRunning);
        if (is_launch && process.spec->libvirt_xml().empty() && process.spec->boot_ms() > 0) {
          begin_boot(key);
        }
      };
  const auto stop = [this, key](Process&) { end_process(key, StopCause::kRequested); };
  const auto drain = [this, key](Process& process) {
    process.is_io_drained = true;
    update_writing(key, process);
    report_freeze(key, process);
  };
  if (action.operation == InstanceOperation::kLaunch ||
      action.operation == InstanceOperation::kLaunchStandby) {
    launch_process(action.request);
  }
  if (!processes_.contains(key)) {
    return;
  }
  Process& process = processes_.at(key);
  process.follows_devices |= action.request.attributes.contains(kDirectivesAttribute);
  if (const auto entry = action.request.attributes.find(kBootOrderAttribute);
      entry != action.request.attributes.end()) {
    process.boot_order = decode_boot_order(entry->second).value();
  }
  const SupervisorDirectives directives = decode_directives(action.request);
  // Like a supervisor, it opens no image before the daemon's verdict.
  InstanceOperation operation = action.operation;
  if (operation == InstanceOperation::kLaunch) {
    process.awaits_image_verdict = directives.feature_version() >= 3;
  }
  if (process.awaits_image_verdict &&
      (operation == InstanceOperation::kLaunch || operation == InstanceOperation::kUpdate)) {
    if (!directives.has_image_verdict()) {
      return;
    }
    QFENCE_REQUIRE(!directives.image_verdict().has_failure(), "the images of {} are refused: {}",
                   process.spec->name(), directives.image_verdict().failure().message());
    process.awaits_image_verdict = false;
    operation = InstanceOperation::kLaunch;
  }
  switch (operation) {
    case InstanceOperation::kLaunch:
      environment_.images.record_launch(key.first, process.spec->libvirt_xml());
      if (environment_.vm_faults[process.spec->name()].is_disk_locked) {
        return schedule_effect(key, draw_operation_time(300ms),
                               [this, key](Process&) { end_process(key, StopCause::kDiskLocked); });
      }
      if (processors_ != nullptr) {
        return launch_on_processors(key, start_executing);
      }
      return schedule_after_fault(key, &VmFault::hangs_launch, draw_operation_time(300ms),
                                  start_executing);
    case InstanceOperation::kLaunchStandby:
      return schedule_effect(key, draw_operation_time(300ms),
                             [this, key](Process&) { report_phase(key, InstancePhase::kStandby); });
    case InstanceOperation::kSend:
      return start_transfer(key);
    case InstanceOperation::kResume:
      ++process.operation_count;
      return start_executing(process);
    case InstanceOperation::kShutDown:
      return schedule_after_fault(key, &VmFault::ignores_shutdown, draw_operation_time(500ms),
                                  stop);
    case InstanceOperation::kKill:
      report_freeze(key, process);
      if (environment_.vm_faults[process.spec->name()].has_queued_write) {
        process.is_executing = false;
        update_writing(key, process, 1000h);
        // Only a fence of its live host can exclude it.
        environment_.writes.record_exit(process.spec->name(), key.second);
      }
      return schedule_after_fault(key, &VmFault::survives_kill, draw_operation_time(100ms), stop);
    case InstanceOperation::kFreeze:
      ++process.freeze_count;
      report_freeze(key, process);
      // A guest whose storage has stalled too never drains.
      if (action.request.launch.is_guest &&
          environment_.random.draw_percent(kStalledStoragePercent)) {
        return;
      }
      return schedule_effect(key, draw_operation_time(50ms),
                             [drain, count = process.freeze_count](Process& current) {
                               if (current.freeze_count == count) {
                                 drain(current);
                               }
                             });
    case InstanceOperation::kBlock:
      if (!action.request.launch.is_guest) {
        drain(process);
      }
      return;
    case InstanceOperation::kUpdate:
      if (directives.has_stored_device_sequence() &&
          directives.stored_device_sequence() == process.device_sequence) {
        QFENCE_PROBE("guest_devices_acknowledged");
        environment_.images.record_acknowledgement(key.first, process.overlay_paths.back());
      }
      return continue_release(key, directives.release_step());
    case InstanceOperation::kThaw:
      ++process.freeze_count;
      process.is_io_drained = false;
      return update_writing(key, process);
  }
}

void SimulatedWatchdog::launch_process(const InstanceRequest& request) {
  const auto& spec = specs_.at(request.vm);
  QFENCE_REQUIRE(!environment_.released_vms.contains(request.vm),
                 "P1: {} is launched while its released domain runs", spec->name());
  environment_.writes.record_launch(spec->name(), request.epoch);
  Process& launched = processes_[{request.vm, request.epoch}] = {spec, request.incarnation,
                                                                 environment_.get_time()};
  launched.min_uptime = from_milliseconds(decode_directives(request).min_uptime_ms());
  if (spec->libvirt_xml().find("protocol='rbd'") != std::string::npos ||
      (request.launch.is_guest && environment_.are_guest_freezes_safe)) {
    launched.path = StoragePath::kProcessTcp;
  } else if (request.launch.is_guest) {
    launched.path = environment_.random.draw_element<StoragePath>(
        {StoragePath::kUnfiltered, StoragePath::kProcessTcp, StoragePath::kKernelTcp,
         StoragePath::kFileTcp});
  }
  Resources used;
  for (const auto& [key, process] : processes_) {
    used += {static_cast<std::int64_t>(process.spec->memory_mib()), process.spec->vcpus()};
  }
  QFENCE_REQUIRE(used.fits_in(capacity_),
                 "P3: host {} is overcommitted with memory_mib={} and vcpus={}", host_,
                 used.memory_mib, used.vcpus);
}

void SimulatedWatchdog::launch_on_processors(ProcessKey key,
                                             const std::function<void(Process&)>& start_executing) {
  const auto report_progress = [this, key] {
    update_status(processes_.at(key).report, [](SupervisorStatus& status) {
      status.set_launch_progress(status.launch_progress() + 1);
    });
    report_phase(key, InstancePhase::kStarting);
  };
  processors_->begin_launch(
      {[this, key] { return processes_.contains(key); }, report_progress,
       [this, key, start_executing] { start_executing(processes_.at(key)); }});
}

void SimulatedWatchdog::begin_boot(ProcessKey key) {
  const auto find_order = [this, key] {
    return processes_.contains(key) ? std::optional(processes_.at(key).boot_order) : std::nullopt;
  };
  const auto set_attribute = [this, key](const std::string& name, const std::string& value) {
    InstanceReport& report = processes_.at(key).report;
    report.attributes[name] = value;
    send_report(report);
  };
  environment_.boots.begin_boot(processes_.at(key).spec->name(),
                                {find_order, [this] { return get_now(); }, set_attribute});
}

void SimulatedWatchdog::continue_release(ProcessKey key, SupervisorDirectives::ReleaseStep step) {
  if (step == SupervisorDirectives::DEFINE && processes_.at(key).is_executing) {
    update_status(processes_.at(key).report, [](SupervisorStatus& status) {
      status.mutable_condition()->set_release(kReleaseDefined);
    });
    report_phase(key, InstancePhase::kRunning);
  } else if (step == SupervisorDirectives::DETACH) {
    QFENCE_PROBE("guest_released");
    environment_.released_vms.insert(key.first);
    end_process(key, StopCause::kMigrated);
  }
}

void SimulatedWatchdog::start_transfer(ProcessKey key) {
  const std::uint64_t count = ++processes_.at(key).operation_count;
  schedule_after_fault(key, &VmFault::hangs_transfer, draw_operation_time(3s),
                       [this, key, count](Process& process) {
                         if (process.operation_count != count) {
                           return;
                         }
                         if (environment_.random.draw_percent(70)) {
                           return end_process(key, StopCause::kMigrated);
                         }
                         process.is_executing = environment_.random.draw_percent(50);
                         update_writing(key, process);
                         report_phase(key, InstancePhase::kSendFailed);
                       });
}

void SimulatedWatchdog::schedule_effect(ProcessKey key, Duration delay,
                                        const std::function<void(Process&)>& effect) {
  environment_.scheduler.schedule_task(delay, [this, key, effect] {
    if (const auto process = processes_.find(key); process != processes_.end()) {
      effect(process->second);
    }
  });
}

void SimulatedWatchdog::schedule_after_fault(ProcessKey key, bool VmFault::* fault, Duration delay,
                                             const std::function<void(Process&)>& effect) {
  schedule_effect(key, delay, [this, key, fault, effect](Process& process) {
    if (environment_.vm_faults[process.spec->name()].*fault ||
        (is_hypervisor_hung_ && fault == &VmFault::hangs_launch)) {
      schedule_after_fault(key, fault, 1s, effect);
    } else {
      effect(process);
    }
  });
}

Duration SimulatedWatchdog::draw_operation_time(Duration usual_maximum) {
  const bool hangs = environment_.random.draw_percent(environment_.hung_operation_percent);
  return hangs ? environment_.random.draw_duration(environment_.min_hang_time,
                                                   environment_.min_hang_time + 60s)
               : environment_.random.draw_duration(1ms, usual_maximum);
}

void SimulatedWatchdog::update_writing(ProcessKey key, Process& process, Duration landing_delay) {
  const bool is_writing = process.is_executing && !process.is_io_drained &&
                          !(is_filter_sealed_ && process.path != StoragePath::kUnfiltered);
  if (std::exchange(process.is_writing, is_writing) == is_writing) {
    return;
  }
  environment_.trace_event("host {} {} epoch={} writing={}", host_, process.spec->name(),
                           key.second, is_writing);
  if (is_writing) {
    environment_.writes.record_first_write(
        process.spec->name(), host_, process.incarnation, key.second,
        (process.spec->libvirt_xml().empty() || process.spec->storage_enforces_epochs()) &&
            !environment_.vm_faults[process.spec->name()].ignores_epochs);
    check_deadline();
  } else {
    environment_.writes.record_last_write(process.spec->name(), key.second, landing_delay);
  }
}

void SimulatedWatchdog::end_process(ProcessKey key, StopCause cause, const std::string& detail) {
  Process& process = processes_.at(key);
  if (is_filter_sealed_ && process.path == StoragePath::kFileTcp && process.is_executing &&
      !process.is_io_drained) {
    orphan_writers_.insert(process.incarnation);
  }
  process.is_executing = false;
  update_writing(key, process);
  environment_.writes.record_exit(process.spec->name(), key.second);
  report_phase(key, InstancePhase::kStopped, cause, detail);
  processes_.erase(key);
}

void SimulatedWatchdog::report_phase(ProcessKey key, InstancePhase phase, StopCause cause,
                                     const std::string& detail) {
  InstanceReport& report = processes_.at(key).report;
  report = {.vm = key.first,
            .epoch = key.second,
            .phase = phase,
            .stop_cause = cause,
            .detail = phase == InstancePhase::kStandby ? "address" : detail,
            .attributes = report.attributes};
  send_report(report);
}

void SimulatedWatchdog::send_report(const InstanceReport& report) {
  thread_.post_task(kSocketDelay, [this, report] { core_->handle_report(report); });
}

}  // namespace qfence

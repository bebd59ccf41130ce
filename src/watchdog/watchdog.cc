#include "watchdog/watchdog.h"

#include <algorithm>
#include <csignal>
#include <random>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "base/os/signals.h"
#include "base/os/sockets.h"
#include "base/text.h"
#include "core/watchdog/watchdog_core.h"
#include "watchdog/client_connections.h"
#include "watchdog/instance_process.h"
#include "watchdog/protocol/packet_socket.h"
#include "watchdog/recorder.h"
#include "watchdog/reset_timer.h"
#include "watchdog/scheduling.h"
#include "watchdog/suspend_detector.h"

namespace qfence {
namespace {

constexpr int kReservedDescriptorCount = 2048;
constexpr Duration kStopPollInterval = 5ms;
constexpr Duration kResetWarningTime = 100ms;

WatchdogInfo make_info(const WatchdogOptions& options, const ResetTimer& timer) {
  if (options.device.empty()) {
    return {.accepts_guests = options.allows_lab_guests};
  }
  return {
      .accepts_guests = true, .device = options.device, .extra_stop_budget = timer.get_latency()};
}

std::uint64_t generate_seed() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

// Connects WatchdogCore to the clients, the VM processes and the reset timer.
class MainLoop {
 public:
  MainLoop(const WatchdogOptions& options, const RuntimeDirectory& directory, ResetTimer& timer,
           WatchdogRecorder& recorder, const std::string& last_fence_reason, std::uint64_t seed,
           FileDescriptor listener, FileDescriptor signals)
      : info_(make_info(options, timer)),
        vm_nice_value_(get_nice_value() + options.vm_nice_increment),
        directory_(directory),
        timer_(timer),
        recorder_(recorder),
        core_({.seed = seed,
               .reset_latency = timer.get_latency(),
               .extra_stop_budget = info_.extra_stop_budget,
               .last_fence_reason = last_fence_reason}),
        clients_(std::move(listener), poller_),
        signals_(std::move(signals)) {
    poller_.add_descriptor(signals_.get(), EPOLLIN | EPOLLONESHOT);
    core_.handle_earlier_instances_gone();
  }

  void run_until_shutdown() {
    std::optional<MonotonicTime> reset_time = apply_output();
    while (!is_shutting_down_ || core_.get_status().phase != WatchdogPhase::kUnbound) {
      const bool is_verifying = reset_time && core_.get_status().phase != WatchdogPhase::kLeased;
      if (is_verifying && *reset_time - read_monotonic_time() < kResetWarningTime) {
        recorder_.record_imminent_reset();
      }
      handle_events(is_verifying ? get_poll_interval(*reset_time) : get_timeout());
      continue_due_drains();
      if (core_.get_status().phase == WatchdogPhase::kFrozen) {
        verify_frozen_instances();
      }
      if (is_shutting_down_) {
        core_.abandon_incarnation("the watchdog was shut down", read_monotonic_time());
      }
      if (suspend_detector_.detect_suspend()) {
        core_.handle_suspend(read_monotonic_time());
      }
      reset_time = apply_output();
    }
  }

 private:
  using Instances = std::map<std::pair<VmId, Epoch>, InstanceProcess>;

  // An exit is an event, so only a freeze needs frequent polls, which take CPU from exiting VMs.
  Duration get_poll_interval(MonotonicTime reset_time) const {
    if (core_.get_status().phase != WatchdogPhase::kStopping) {
      return kStopPollInterval;
    }
    return std::clamp((reset_time - read_monotonic_time()) / 4, kStopPollInterval,
                      ResetTimer::kUpdateInterval);
  }

  Duration get_timeout() const {
    if (has_failed_launch_) {
      return 0s;
    }
    const MonotonicTime now = read_monotonic_time();
    const MonotonicTime update_time = now + ResetTimer::kUpdateInterval;
    return std::min(core_.get_next_wakeup().value_or(update_time), update_time) - now;
  }

  void handle_events(Duration timeout) {
    timeout = std::min(timeout, drain_wakeup_time_ - read_monotonic_time());
    for (const epoll_event& event : poller_.wait_for_events(timeout)) {
      handle_descriptor(event.data.fd);
    }
  }

  void handle_descriptor(int descriptor) {
    is_shutting_down_ |= descriptor == signals_.get();
    for (const WatchdogMessage& message : clients_.receive_messages(descriptor)) {
      handle_message(descriptor, message);
    }
    const auto position = std::ranges::find_if(
        instances_, [&](const auto& entry) { return entry.second.has_descriptor(descriptor); });
    if (position != instances_.end()) {
      collect_reports(position);
    }
  }

  void collect_reports(Instances::iterator position) {
    for (const InstanceReport& report : position->second.collect_reports()) {
      core_.handle_report(report);
      if (report.phase == InstancePhase::kStopped) {
        instances_.erase(position);
        return;
      }
    }
    schedule_drain(position->second);
  }

  void schedule_drain(InstanceProcess& instance) {
    drain_wakeup_time_ = std::min(drain_wakeup_time_, instance.get_storage().get_wakeup_time());
  }

  void continue_due_drains() {
    if (read_monotonic_time() < drain_wakeup_time_) {
      return;
    }
    drain_wakeup_time_ = MonotonicTime::max();
    for (auto next = instances_.begin(); next != instances_.end();) {
      if (const auto position = next++; position->second.get_storage().is_draining()) {
        collect_reports(position);
      }
    }
  }

  void handle_message(int descriptor, const WatchdogMessage& message) {
    if (const auto* policy = std::get_if<WatchdogPolicy>(&message)) {
      core_.handle_policy(*policy, read_monotonic_time());
    } else if (const auto* extension = std::get_if<LeaseExtension>(&message)) {
      core_.handle_extension(*extension, read_monotonic_time());
    } else if (const auto* request = std::get_if<InstanceRequest>(&message)) {
      core_.handle_request(*request);
    } else if (std::holds_alternative<Ping>(message)) {
      clients_.publish_message(message);
    } else if (const auto* subscription = std::get_if<Subscription>(&message)) {
      if (!subscription->member_identity.empty()) {
        core_.handle_member(subscription->member_identity, read_monotonic_time());
      }
      std::vector<WatchdogMessage> snapshot{info_};
      std::ranges::copy(core_.get_reports(), std::back_inserter(snapshot));
      snapshot.emplace_back(core_.get_status());
      clients_.add_subscriber(descriptor, snapshot);
    }
  }

  void verify_frozen_instances() {
    for (auto& [key, instance] : instances_) {
      if (instance.get_storage().is_draining()) {
        instance.get_storage().abort_connection(read_monotonic_time());
        core_.handle_exit(key.first, key.second);
      } else if (instance.is_frozen()) {
        core_.handle_frozen(key.first, key.second);
      } else {
        instance.repeat_signal();  // Another process may have sent SIGCONT.
      }
    }
  }

  // Killed VMs write nothing more. On a machine that many stand-in hosts share, real-time watchdogs
  // would only delay the exits that they wait for.
  void update_stand_in_priority(WatchdogPhase phase) const {
    if (info_.device.empty() && phase == WatchdogPhase::kStopping) {
      set_normal_priority();
    } else if (info_.device.empty() && phase == WatchdogPhase::kLeased) {
      std::ignore = set_real_time_priority();
    }
  }

  // Returns the reset time that is now in force.
  std::optional<MonotonicTime> apply_output() {
    has_failed_launch_ = false;
    const WatchdogOutput output = core_.take_output(read_monotonic_time());
    if (!output.extensions.empty()) {
      recorder_.record_extension(output.extensions.back());
    }
    timer_.set_reset_time(output.reset_time);
    for (const InstanceAction& action : output.actions) {
      perform_action(action);
    }
    if (core_.get_status().phase == WatchdogPhase::kStopping) {
      for (auto& [key, instance] : instances_) {
        instance.get_storage().abandon_connection(read_monotonic_time());
        schedule_drain(instance);
      }
    }
    if (output.status) {
      update_stand_in_priority(output.status->phase);
      recorder_.record_status(*output.status, is_shutting_down_);
      clients_.publish_message(*output.status);
    }
    for (const InstanceReport& report : output.reports) {
      clients_.publish_message(report);
    }
    return output.reset_time;
  }

  void perform_action(const InstanceAction& action) {
    const InstanceRequest& request = action.request;
    if (action.operation == InstanceOperation::kLaunch ||
        action.operation == InstanceOperation::kLaunchStandby) {
      if (const Status status = launch_instance(request); !status) {
        has_failed_launch_ = true;
        core_.handle_report({request.vm, request.epoch, InstancePhase::kStopped,
                             StopCause::kStartFailed, sanitize_text(status.error().message)});
      }
    } else if (const auto position = instances_.find({request.vm, request.epoch});
               position != instances_.end()) {
      position->second.perform_action(action);
    }
  }

  Status launch_instance(const InstanceRequest& request) {
    if (request.launch.is_guest && !info_.accepts_guests) {
      return make_error(
          ErrorCode::kConflict,
          "a QEMU guest needs a watchdog device; start qfence-watchdog with --device");
    }
    Result<ChildProcess> child = ChildProcess::launch(
        request.launch.arguments, directory_.get_instance_lock(), vm_nice_value_);
    QFENCE_RETURN_IF_ERROR(child);
    instances_.try_emplace({request.vm, request.epoch}, request, std::move(*child), directory_,
                           poller_);
    return {};
  }

  WatchdogInfo info_;
  int vm_nice_value_;
  const RuntimeDirectory& directory_;
  ResetTimer& timer_;
  WatchdogRecorder& recorder_;
  WatchdogCore core_;
  EventPoller poller_;
  ClientConnections clients_;
  FileDescriptor signals_;
  Instances instances_;
  MonotonicTime drain_wakeup_time_ = MonotonicTime::max();
  SuspendDetector suspend_detector_;
  bool is_shutting_down_ = false;
  bool has_failed_launch_ = false;  // The core holds a report that no output has carried yet.
};

}  // namespace

Status run_watchdog(const WatchdogOptions& options) {
  raise_descriptor_limit();
  reserve_descriptor_table(kReservedDescriptorCount);
  // This precedes the opening of the device, which would cancel a pending reset.
  const Result<RuntimeDirectory> directory = RuntimeDirectory::acquire(options.runtime_directory);
  QFENCE_RETURN_IF_ERROR(directory);
  // With the stand-in timer the priority only avoids resets, so the lab can run without root.
  const Status priority_status = set_real_time_priority();
  if (!options.device.empty()) {
    QFENCE_RETURN_IF_ERROR(priority_status);
    QFENCE_RETURN_IF_ERROR(lock_memory());
  }
  FileDescriptor signals = open_signal_descriptor({SIGINT, SIGTERM});
  // The loss of a terminal or of a log reader must not reset the host.
  block_signals({SIGHUP, SIGPIPE, SIGTTOU});
  const auto recorder = WatchdogRecorder::create(options);
  QFENCE_RETURN_IF_ERROR(recorder);
  // Both can block, the seed early in a boot, so they too precede the opening of the device.
  const std::uint64_t seed = generate_seed();
  const std::string last_fence_reason = (*recorder)->read_fence_reason();
  Result<FileDescriptor> listener = open_watchdog_listener(options.runtime_directory);
  QFENCE_RETURN_IF_ERROR(listener);
  const auto timer = options.device.empty()
                         ? create_stand_in_timer(std::bind_front(
                               &WatchdogRecorder::record_timer_fallback, recorder->get()))
                         : open_device_timer(options.device, options.device_timeout_s);
  QFENCE_RETURN_IF_ERROR(timer);

  MainLoop(options, *directory, **timer, **recorder, last_fence_reason, seed, std::move(*listener),
           std::move(signals))
      .run_until_shutdown();
  (*timer)->stop_timer();
  return {};
}

}  // namespace qfence

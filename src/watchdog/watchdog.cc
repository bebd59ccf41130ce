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
#include "watchdog/freeze_safety.h"
#include "watchdog/instance_process.h"
#include "watchdog/protocol/packet_socket.h"
#include "watchdog/slot_writers.h"
#include "watchdog/suspend_detector.h"

namespace qfence {
namespace {

constexpr int kReservedDescriptorCount = 2048;
constexpr Duration kSealPollInterval = 5ms;
constexpr Duration kResetWarningTime = 150ms;

std::uint64_t generate_seed() {
  std::random_device device;
  return std::uniform_int_distribution<std::uint64_t>()(device);
}

int get_slot_writer_cgroup(const Result<StorageFilter>& filter) {
  return filter && filter->get_slot_writer_cgroup() ? filter->get_slot_writer_cgroup()->get() : -1;
}

// Connects WatchdogCore to the clients, the VM processes, the slot writers, the reset timer and the
// storage filter.
class MainLoop {
 public:
  MainLoop(WatchdogPlatform& platform, Result<StorageFilter>& filter,
           const RuntimeDirectory& directory, ResetTimer& timer, WatchdogRecorder& recorder,
           std::uint64_t seed, FileDescriptor listener, FileDescriptor signals)
      : platform_(platform),
        filter_(filter),
        directory_(directory),
        timer_(timer),
        recorder_(recorder),
        core_({.seed = seed,
               .reset_latency = properties_.reset_latency,
               .extra_stop_budget = properties_.extra_stop_budget,
               .min_stop_budget = properties_.min_stop_budget,
               .last_fence_reason = recorder.get_last_fence_reason(properties_.has_reset_host)}),
        clients_(std::move(listener), poller_),
        signals_(std::move(signals)) {
    poller_.add_descriptor(signals_.get(), EPOLLIN | EPOLLONESHOT);
    core_.handle_earlier_instances_gone();
  }

  void run_until_shutdown() {
    apply_output();
    while (!is_shutting_down_ || core_.get_status().phase != WatchdogPhase::kUnbound ||
           (filter_ && !filter_->is_open())) {
      for (const epoll_event& event : poller_.wait_for_events(get_timeout())) {
        handle_descriptor(event.data.fd);
      }
      wake_due_instances();
      if (is_shutting_down_) {
        core_.abandon_incarnation("the watchdog was shut down", read_monotonic_time());
      }
      if (suspend_detector_.detect_suspend()) {
        core_.handle_suspend(read_monotonic_time());
      }
      apply_output();
    }
  }

 private:
  using Instances = std::map<std::pair<VmId, Epoch>, std::unique_ptr<InstanceProcess>>;

  // Each exit and each step of a freeze is an event, so no VM is polled.
  Duration get_timeout() const {
    if (has_new_input_ || slot_writers_.has_answers()) {
      return 0s;
    }
    const MonotonicTime now = read_monotonic_time();
    MonotonicTime wakeup = std::min({core_.get_next_wakeup().value_or(MonotonicTime::max()),
                                     instance_wakeup_time_, now + ResetTimer::kUpdateInterval});
    if (warning_time_ > now) {
      // The stand-in timer runs early by a fraction of the remaining time, so it needs more
      // updates.
      wakeup = std::min(wakeup, now + std::max<Duration>((warning_time_ - now) / 4, 5ms));
    }
    if (filter_ && filter_->is_changing()) {
      wakeup = std::min(wakeup, now + kSealPollInterval);
    }
    return wakeup - now;
  }

  void handle_descriptor(int descriptor) {
    is_shutting_down_ |= descriptor == signals_.get();
    for (const WatchdogMessage& message : clients_.receive_messages(descriptor)) {
      handle_message(descriptor, message);
    }
    slot_writers_.handle_descriptor(descriptor);
    const auto position = std::ranges::find_if(
        instances_, [&](const auto& entry) { return entry.second->has_descriptor(descriptor); });
    if (position != instances_.end()) {
      collect_reports(position);
    }
  }

  void collect_reports(Instances::iterator position) {
    for (const InstanceReport& report : position->second->collect_reports()) {
      core_.handle_report(report);
      if (report.phase == InstancePhase::kStopped) {
        instances_.erase(position);
        return;
      }
    }
    report_freeze_progress(*position);
    schedule_wakeup(*position->second);
  }

  void report_freeze_progress(const Instances::value_type& entry) {
    FreezeProgress progress = entry.second->get_freeze_progress();
    if (!filter_) {
      progress.path = StoragePath::kUnfiltered;
    }
    core_.handle_freeze_progress(entry.first.first, entry.first.second, progress);
  }

  void schedule_wakeup(const InstanceProcess& instance) {
    instance_wakeup_time_ = std::min(instance_wakeup_time_, instance.get_wakeup_time());
  }

  void wake_due_instances() {
    if (read_monotonic_time() < instance_wakeup_time_) {
      return;
    }
    instance_wakeup_time_ = MonotonicTime::max();
    for (auto next = instances_.begin(); next != instances_.end();) {
      if (const auto position = next++;
          position->second->get_wakeup_time() != MonotonicTime::max()) {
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
      std::vector<WatchdogMessage> snapshot{
          WatchdogInfo{.accepts_guests = platform_.accepts_guests(),
                       .device = properties_.device,
                       .extra_stop_budget = properties_.extra_stop_budget,
                       .storage_filter_error = filter_ ? "" : filter_.error().message,
                       .min_stop_budget = properties_.min_stop_budget,
                       .reset_latency = properties_.reset_latency}};
      std::ranges::copy(core_.get_reports(), std::back_inserter(snapshot));
      snapshot.emplace_back(core_.get_status());
      clients_.add_subscriber(descriptor, snapshot);
    }
  }

  void report_freeze_blocker(MonotonicTime now) {
    if (core_.has_failover_delay()) {
      freeze_safety_.update_routes(now);
    }
    for (const auto& [key, instance] : instances_) {
      if (std::optional<ShortLeaseBlocker> blocker = freeze_safety_.find_blocker(*instance)) {
        core_.handle_freeze_blocker(std::move(*blocker));
        return;
      }
    }
    core_.handle_freeze_blocker(freeze_safety_.get_filter_blocker());
  }

  // A guest that would make a freeze unsafe waits for the Disable that its blocker causes.
  bool may_create_guest(const InstanceProcess& instance) const {
    return !core_.get_status().short_lease.is_in_force || !freeze_safety_.find_blocker(instance);
  }

  void apply_output() {
    has_new_input_ = false;
    core_.handle_device_error(timer_.get_error());
    const bool is_sealed = filter_ && filter_->check_seal();
    core_.handle_filter_state(is_sealed);
    recorder_.record_filter_state(is_sealed);
    const MonotonicTime now = read_monotonic_time();
    report_freeze_blocker(now);
    for (const SlotWriterAnswer& answer : slot_writers_.take_answers()) {
      core_.handle_slot_answer(answer, now);
    }
    const WatchdogOutput output = core_.take_output(now);
    if (!output.extensions.empty()) {
      recorder_.record_extension(output.extensions.back());
      platform_.observe_extension(output.extensions.back());
    }
    timer_.set_reset_time(output.reset_time);
    if (filter_) {
      filter_->apply_output(output, poller_);
    }
    for (const InstanceAction& action : output.actions) {
      perform_action(action);
    }
    if (output.slot_writers) {
      slot_writers_.set_writers(*output.slot_writers);
    }
    slot_writers_.send_requests(output.slot_requests, now);
    for (const ShortLeaseEvent& event : output.short_lease_events) {
      recorder_.record_short_lease_event(event);
    }
    const WatchdogPhase phase = core_.get_status().phase;
    for (auto& [key, instance] : instances_) {
      if (phase == WatchdogPhase::kStopping) {
        instance->handle_abandoned_lease(now);
        schedule_wakeup(*instance);
      } else if (phase == WatchdogPhase::kFrozen) {
        instance->repeat_stop_signal();
      } else if (instance->is_creation_requested() && may_create_guest(*instance)) {
        instance->permit_creation();
      }
    }
    if (output.status) {
      platform_.observe_status(*output.status);
      recorder_.record_status(*output.status, is_shutting_down_);
      clients_.publish_message(*output.status);
    }
    for (const InstanceReport& report : output.reports) {
      clients_.publish_message(report);
    }
    warning_time_ = {};
    if (output.reset_time && phase != WatchdogPhase::kLeased) {
      warning_time_ = *output.reset_time + properties_.reset_latency -
                      properties_.extra_stop_budget - kResetWarningTime;
      if (now >= warning_time_) {
        recorder_.record_imminent_reset();
      }
    }
  }

  void perform_action(const InstanceAction& action) {
    const InstanceRequest& request = action.request;
    if (action.operation == InstanceOperation::kLaunch ||
        action.operation == InstanceOperation::kLaunchStandby) {
      if (const Status status = launch_instance(request); !status) {
        has_new_input_ = true;
        core_.handle_report({request.vm, request.epoch, InstancePhase::kStopped,
                             StopCause::kStartFailed, sanitize_text(status.error().message)});
      }
    } else if (const auto position = instances_.find({request.vm, request.epoch});
               position != instances_.end()) {
      position->second->perform_action(action);
      if (core_.get_status().phase == WatchdogPhase::kFrozen) {
        recorder_.record_instance_with_pending_io(action);
      }
      report_freeze_progress(*position);
      schedule_wakeup(*position->second);
      has_new_input_ |= action.operation == InstanceOperation::kBlock;
    }
  }

  Status launch_instance(const InstanceRequest& request) {
    if (request.launch.is_guest && !platform_.accepts_guests()) {
      return make_error(
          ErrorCode::kConflict,
          "a QEMU guest needs a watchdog device; start qfence-watchdog with --device");
    }
    Result<ChildProcess> child =
        ChildProcess::launch(request.launch.arguments, directory_.get_instance_lock());
    QFENCE_RETURN_IF_ERROR(child);
    instances_.try_emplace({request.vm, request.epoch},
                           platform_.adopt_child(request, std::move(*child), directory_, poller_));
    return {};
  }

  WatchdogPlatform& platform_;
  Result<StorageFilter>& filter_;
  const RuntimeDirectory& directory_;
  ResetTimer& timer_;
  WatchdogRecorder& recorder_;
  const TimerProperties properties_ = timer_.get_properties();
  WatchdogCore core_;
  EventPoller poller_;
  ClientConnections clients_;
  FileDescriptor signals_;
  Instances instances_;
  FreezeSafety freeze_safety_{filter_, platform_.checks_guest_freeze()};
  SlotWriters slot_writers_{poller_, get_slot_writer_cgroup(filter_)};
  MonotonicTime instance_wakeup_time_ = MonotonicTime::max();
  SuspendDetector suspend_detector_;
  bool is_shutting_down_ = false;
  bool has_new_input_ = false;  // An action's result has reached the core after its last output.
  MonotonicTime warning_time_;  // Shortly before the earliest reset, while a stop is unverified.
};

}  // namespace

Status run_watchdog(const WatchdogOptions& options, WatchdogPlatform& platform) {
  raise_descriptor_limit();
  reserve_descriptor_table(kReservedDescriptorCount);
  // This precedes the opening of the device, which would cancel a pending reset.
  const Result<RuntimeDirectory> directory = RuntimeDirectory::acquire(options.runtime_directory);
  QFENCE_RETURN_IF_ERROR(directory);
  QFENCE_RETURN_IF_ERROR(platform.prepare_process());
  FileDescriptor signals = open_signal_descriptor({SIGINT, SIGTERM});
  // The loss of a terminal or of a log reader must not reset the host.
  block_signals({SIGHUP, SIGPIPE, SIGTTOU});
  const auto recorder = WatchdogRecorder::create(options);
  QFENCE_RETURN_IF_ERROR(recorder);
  // Both can block, the seed early in a boot, so they too precede the opening of the device.
  const std::uint64_t seed = generate_seed();
  Result<StorageFilter> filter = platform.install_filter(directory->get_instance_lock());
  Result<FileDescriptor> listener = open_watchdog_listener(options.runtime_directory);
  QFENCE_RETURN_IF_ERROR(listener);
  const auto timer = platform.open_timer(**recorder);
  QFENCE_RETURN_IF_ERROR(timer);
  if (filter && filter->is_pinned()) {
    (*recorder)->append_event("reset",
                              "the previous watchdog left writes behind the storage filter");
    ::pause();  // The device gets no keepalive.
  }

  MainLoop(platform, filter, *directory, **timer, **recorder, seed, std::move(*listener),
           std::move(signals))
      .run_until_shutdown();
  (*timer)->stop_timer();
  return {};
}

}  // namespace qfence

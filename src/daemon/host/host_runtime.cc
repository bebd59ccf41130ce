#include "daemon/host/host_runtime.h"

#include <sys/timerfd.h>

#include <map>

#include "base/os/clock.h"
#include "base/os/files.h"
#include "daemon/host/capacity_detector.h"
#include "daemon/host/drivers.h"
#include "daemon/host/hypervisor_probe.h"
#include "daemon/host/link_speed.h"
#include "daemon/host/mark_file.h"
#include "daemon/host/slot_writer_command.h"
#include "daemon/host/storage_monitor.h"
#include "daemon/host/watchdog_client.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {
namespace {

// The tick interval while the watchdog or the capacity is missing.
constexpr Duration kReconnectInterval = 100ms;
constexpr Duration kWarningInterval = 60s;

// Returns `value` if it differs from `published`, which it then replaces.
template <typename Value>
std::optional<Value> take_change(std::optional<Value>& published,
                                 const std::optional<Value>& value) {
  return std::exchange(published, value) == value ? std::nullopt : value;
}

class WatchdogHostRuntime : public HostRuntime {
 public:
  WatchdogHostRuntime(HostRuntimeOptions options, StorageMonitor storage)
      : options_(std::move(options)), storage_(std::move(storage)) {
    poller_.add_descriptor(timer_.get(), EPOLLIN);
    schedule_tick(1ns);
    if (watchdog_.open_connection(options_.member_identity)) {
      last_persisted_state_ = mark_file_.read_mark();
    }
  }

  std::optional<LastPersistedRaftState> get_last_persisted_state() const override {
    return last_persisted_state_;
  }
  void store_last_persisted_state(const LastPersistedRaftState& mark) override {
    mark_file_.write_mark(mark);
  }
  void send_policy(const WatchdogPolicy& policy) override {
    WatchdogPolicy completed_policy = policy;
    for (SlotWriterSpec& slot : completed_policy.short_lease.slots) {
      storage_pb::Request request;
      request.ParseFromString(slot.request);
      slot.command = make_slot_writer_command(request, options_);
    }
    watchdog_.send_message(completed_policy);
  }
  void send_command(const InstanceCommand& command) override {
    watchdog_.send_message(make_instance_request(options_, command));
  }
  void set_offer_query_source(std::function<OfferQueries()> source) override {
    hypervisor_.set_query_source(std::move(source));
  }
  int get_poll_descriptor() const override { return poller_.get_descriptor(); }

  HostRuntimeOutput take_output() override {
    HostRuntimeOutput output{.reports = watchdog_.exchange_messages()};
    if (std::uint64_t tick_count = 0; ::read(timer_.get(), &tick_count, sizeof(tick_count)) > 0) {
      run_tick(read_monotonic_time());
    }
    output.capacity = take_change(published_capacity_, capacity_.get_capacity());
    output.is_storage_reachable =
        take_change<bool>(published_storage_health_, storage_.get_health().has_value());
    output.hypervisor = take_change<HypervisorReport>(
        published_hypervisor_,
        HypervisorReport{hypervisor_.is_responsive(), hypervisor_.get_offers(), link_mbit_s_});
    output.status = take_change<WatchdogStatus>(published_status_, get_status());
    output.warnings = std::exchange(warnings_, {});
    return output;
  }

 private:
  void schedule_tick(Duration delay) {
    const itimerspec setting{.it_value = {.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()}};
    ::timerfd_settime(timer_.get(), 0, &setting, nullptr);
  }

  void run_tick(MonotonicTime now) {
    if (!watchdog_.is_connected()) {
      warn_on_error(watchdog_.open_connection(options_.member_identity).map([this] {
        mark_file_.reopen_file();
      }),
                    now);
    }
    if (now >= next_probe_time_) {
      next_probe_time_ = now + StorageMonitor::kRoundInterval - kReconnectInterval / 2;
      storage_.run_round();
      watchdog_.send_ping();
    }
    if (now >= next_link_time_) {
      next_link_time_ = now + 60s;
      link_mbit_s_ = read_link_mbit_s(options_);
    }
    warn_on_error(storage_.get_health(), now);
    hypervisor_.run_round(now);
    warn_on_error(capacity_.update_capacity(now), now);
    warn_on_error(check_watchdog_device(), now);
    const bool is_ready = watchdog_.is_connected() && capacity_.get_capacity();
    schedule_tick(is_ready ? StorageMonitor::kRoundInterval : kReconnectInterval);
  }

  Status check_watchdog_device() const {
    const std::optional<WatchdogInfo>& info = watchdog_.get_info();
    if (options_.hypervisor == HypervisorKind::kLibvirt && info && !info->accepts_guests) {
      return make_error(ErrorCode::kConflict,
                        "this host runs no VM, because libvirt guests need a watchdog device; "
                        "start qfence-watchdog with --device");
    }
    if (const auto& status = watchdog_.get_status(); status && !status->device_error.empty()) {
      return make_error(ErrorCode::kConflict, "this host takes no lease, because {}",
                        status->device_error);
    }
    return {};
  }

  WatchdogStatus get_status() const {
    WatchdogStatus status = watchdog_.get_status().value_or(WatchdogStatus());
    status.is_unresponsive |= !status.device_error.empty();
    if (status.phase == WatchdogPhase::kUnbound &&
        !(capacity_.get_capacity() && check_watchdog_device())) {
      status.phase = WatchdogPhase::kStopping;
    }
    return status;
  }

  void warn_on_error(const Status& status, MonotonicTime now) {
    std::erase_if(warning_times_,
                  [&](const auto& entry) { return now - entry.second >= kWarningInterval; });
    if (!status && warning_times_.emplace(status.error().message, now).second) {
      warnings_.push_back(status.error().message);
    }
  }

  HostRuntimeOptions options_;
  StorageMonitor storage_;
  EventPoller poller_;
  FileDescriptor timer_{::timerfd_create(CLOCK_MONOTONIC, TFD_NONBLOCK | TFD_CLOEXEC)};
  WatchdogClient watchdog_{options_.watchdog_directory, poller_};
  MarkFile mark_file_{options_.watchdog_directory};
  CapacityDetector capacity_{options_};
  HypervisorProbe hypervisor_{options_};
  std::optional<HypervisorReport> published_hypervisor_;
  std::optional<LastPersistedRaftState> last_persisted_state_;
  std::uint32_t link_mbit_s_ = 0;
  MonotonicTime next_link_time_;
  MonotonicTime next_probe_time_;
  std::optional<DetectedCapacity> published_capacity_;
  std::optional<bool> published_storage_health_ = true;
  std::optional<WatchdogStatus> published_status_ = WatchdogStatus();
  std::map<std::string, MonotonicTime> warning_times_;
  std::vector<std::string> warnings_;
};

}  // namespace

Result<std::unique_ptr<HostRuntime>> HostRuntime::create(const HostRuntimeOptions& options) {
  Result<StorageMonitor> storage = StorageMonitor::create(options);
  QFENCE_RETURN_IF_ERROR(storage);
  return std::make_unique<WatchdogHostRuntime>(options, std::move(*storage));
}

}  // namespace qfence

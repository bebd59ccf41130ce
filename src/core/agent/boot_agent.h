#pragma once

#include <map>
#include <optional>

#include "base/host_runtime.h"
#include "core/boot/boot_messages.h"
#include "core/boot/boot_meter.h"
#include "core/state/cluster_state.h"

namespace qfence {

// What boot admission needs of the VM agent for one instance.
struct BootDirective {
  Epoch epoch;
  BootOrder order;
  bool is_reported_as_throttled = false;  // For GuestCondition. A short throttle is not reported.
};
using BootDirectives = std::map<VmId, BootDirective>;

// The host's part of boot admission: has each launched guest measured until its boot ends, reports
// the loads to the leader, and carries out its decisions. Level-triggered: after a restart of the
// daemon, a new agent continues from the drivers' samples. Whatever the leader decides, it ends
// each throttle in time for promise P3, by the committed time of the fault and the guest's own
// clock.
class BootAgent {
 public:
  void handle_instance_report(const InstanceReport& report);
  void handle_decision(const boot_pb::Decision& decision, MonotonicTime now);
  void handle_leader_change() { sent_loads_.clear(); }

  BootDirectives update_boots(const ClusterState& state, const Host& host, MonotonicTime now);
  std::optional<boot_pb::Report> take_report(MonotonicTime now);
  // Of both functions above. Precondition: take_report() was called last.
  MonotonicTime get_next_wakeup() const { return next_wakeup_; }

 private:
  struct TrackedBoot {
    Epoch epoch;
    BootMeter meter;
    bool is_throttled = false;
    bool has_ended = false;
    bool is_due = false;  // It is not throttled again before its first write.
    std::int64_t storage_key = 0;
    std::optional<Duration> deadline_age;             // Set once the VM runs.
    MonotonicTime start_time = MonotonicTime::max();  // Of the guest; set by its first sample.
    std::optional<MonotonicTime> throttle_start;
    std::optional<MonotonicTime> decision_time;  // Unset until the first update_boots().
  };

  // Of the latest decision.
  struct KnownStorm {
    StormEstimate estimate;
    MonotonicTime decision_time;
  };

  TrackedBoot* find_or_add_boot(VmId vm, Epoch epoch);
  static BootLoad get_load(VmId vm, const TrackedBoot& boot);
  MonotonicTime get_release_time(const TrackedBoot& boot, MonotonicTime now) const;
  static BootDirective make_directive(TrackedBoot& boot, MonotonicTime release_time,
                                      MonotonicTime now);

  std::map<VmId, TrackedBoot> boots_;
  std::map<std::int64_t, KnownStorm> storms_;  // By storage key.
  std::vector<BootLoad> sent_loads_;
  MonotonicTime report_time_ = MonotonicTime::min();
  MonotonicTime next_wakeup_ = MonotonicTime::max();
};

}  // namespace qfence

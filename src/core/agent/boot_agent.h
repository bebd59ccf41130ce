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
// daemon, a new agent continues from the drivers' samples.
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
    std::optional<MonotonicTime> throttle_start;
    std::optional<MonotonicTime> decision_time;  // Unset until the first update_boots().
  };

  TrackedBoot* find_or_add_boot(VmId vm, Epoch epoch);
  static BootDirective make_directive(TrackedBoot& boot, MonotonicTime now);

  std::map<VmId, TrackedBoot> boots_;
  google::protobuf::RepeatedPtrField<boot_pb::Estimate> estimates_;
  std::vector<BootLoad> sent_loads_;
  MonotonicTime report_time_ = MonotonicTime::min();
  MonotonicTime next_wakeup_ = MonotonicTime::max();
};

}  // namespace qfence

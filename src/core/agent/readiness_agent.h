#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/agent/ready_checks.pb.h"
#include "core/state/cluster_state.h"

namespace qfence {

struct ReadinessOutput {
  std::vector<ready_pb::Request> requests;
  std::vector<cluster_pb::Command> reports;  // All that the committed state does not reflect yet.
  MonotonicTime next_wakeup = MonotonicTime::max();
};

// Keeps one check running for each of the host's VMs that has a ready_check, and reports each
// change of readiness. Level-triggered: a new agent runs the checks again, and reports nothing
// until they contradict the state.
class ReadinessAgent {
 public:
  void handle_instance_report(const InstanceReport& report);
  void handle_verdict(const ready_pb::Verdict& verdict);

  // `host` is null while its guests do not run under its lease. That cancels every check.
  ReadinessOutput take_output(const ClusterState& state, const Host* host, MonotonicTime now);

 private:
  // One check of one instance.
  struct Check {
    Epoch epoch;
    ready_pb::Request request;           // Its id is 0 unless the helper runs it.
    std::optional<std::string> failure;  // Unset before the first verdict; empty if it passes.
    int helper_failure_count = 0;
    MonotonicTime request_time;  // The earliest time for the next request.
    std::int64_t deadline_ms = 0;
    MonotonicTime deadline;  // deadline_ms on this host's clock, and never before it.
  };

  Check take_check(const Vm& vm);
  void request_check(Check& check, MonotonicTime now, ReadinessOutput& output);
  // Returns std::nullopt while the state's readiness stands, an empty text if the VM is ready, and
  // otherwise the reason why it is not.
  std::optional<std::string> evaluate_readiness(const Vm& vm, const Check& check,
                                                MonotonicTime now) const;

  std::map<VmId, Check> checks_;
  std::map<VmId, Epoch> booted_epochs_;  // Of stand-in VMs.
  std::uint64_t last_request_id_ = 0;
};

}  // namespace qfence

#pragma once

#include <memory>
#include <string>

#include "base/host_runtime.h"

namespace qfence {

namespace cluster_pb {
class VmSpec;
}

// The goal of one instance on this host. Commands are idempotent, and the hypervisor driver answers
// each with an InstanceReport. The agent repeats a command until the reported phase satisfies it.
struct InstanceCommand {
  VmId vm;
  Epoch epoch;
  Incarnation incarnation;  // The watchdog admits a launch only under this incarnation's lease.
  InstanceGoal goal = InstanceGoal::kStop;
  std::shared_ptr<const cluster_pb::VmSpec> spec;  // Null only for kStop of a removed VM.
  bool is_adoption = false;  // kRun: take over the running domain; never launch it.
  // kStop: kill at once, without the guest's shutdown timeout.
  bool is_forced = false;
  bool has_lost_storage = false;  // kStop: do not wait for the storage to confirm the drain.
  // kSend: the target's migration address and its identity, which the export names carry.
  std::string migration_address;
  std::string target_host_name;
  Epoch target_epoch;
  std::uint32_t migration_bandwidth_mib_s = 0;  // 0 is unlimited.
  // kRun; see block_service_disks.h.
  std::vector<std::string> opened_exports;
  std::vector<std::string> conflicting_exports;
  InstanceAttributes attributes;  // For the driver.
  // For the event log: the agent has sent this goal before, or the watchdog has the instance.
  bool is_repeated = false;
  bool is_withdrawal = false;  // kResume: bar the epoch unless the watchdog has admitted it.
};

}  // namespace qfence

#pragma once

#include <fmt/format.h>

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>

#include "core/routing/node_types.h"
#include "simulation/image_checker.h"
#include "simulation/network.h"
#include "simulation/request_checker.h"
#include "simulation/short_lease_checker.h"
#include "simulation/simulated_boots.h"
#include "simulation/simulated_slots.h"
#include "simulation/write_checker.h"

namespace qfence {

class SimulatedDaemon;

// Faults that follow one VM from host to host. Each operation continues when its fault ends.
struct VmFault {
  bool hangs_launch = false;
  bool is_disk_locked = false;  // Each launch fails.
  bool ignores_shutdown = false;
  bool survives_kill = false;
  bool has_queued_write = false;  // It can land at any time after a kill.
  bool hangs_transfer = false;    // Of a live migration.
  bool ignores_epochs = false;    // Its NBD server does, whatever storage_enforces_epochs says.
};

// What all simulated hosts of one run share.
struct Environment {
  explicit Environment(std::uint64_t seed) : random(seed) {}

  TrueTime get_time() const { return scheduler.get_time(); }

  template <typename... Arguments>
  void trace_event(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (is_tracing) {
      fmt::print("{:9.4f} {}\n", std::chrono::duration<double>(get_time()).count(),
                 fmt::format(format, std::forward<Arguments>(arguments)...));
    }
  }

  bool are_guest_freezes_safe = false;  // Otherwise only guests on Ceph are certain to be.
  Random random;
  Scheduler scheduler;
  SimulatedNetwork network{scheduler, random};
  WriteChecker writes{scheduler};
  SimulatedSlots slots{scheduler, random, writes};
  SimulatedBoots boots{scheduler};
  ShortLeaseChecker short_leases{writes};
  ImageChecker images{writes};
  RequestChecker requests{scheduler};
  std::vector<SimulatedDaemon*> daemons{HostSet().size()};  // By HostId; null if never created.
  std::size_t hung_operation_percent = 0;                   // Of VM starts, stops and freezes.
  Duration min_hang_time = 1s;
  std::map<std::string, VmFault> vm_faults;  // By VM name.
  std::set<VmId> released_vms;               // Their domains run without a watchdog.
  HostSet outdated_hosts;                    // Their next daemon is of the previous release.
  // By name. A host can be fenced and removed by entries that a daemon applies in one step.
  std::map<std::string, HostId> host_ids;
  bool is_tracing = false;
  // Needed once a datastore is declared.
  std::function<void(const storage_pb::Request&, const StorageReplyHandler&)>
      handle_storage_request;
  std::function<void(HostId from, const PeerMessage&)> observe_message;  // Optional.
};

}  // namespace qfence

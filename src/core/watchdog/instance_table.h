#pragma once

#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/host_runtime.h"

namespace qfence {

// The program that runs one instance. The core interprets only can_freeze.
struct LaunchSpec {
  std::vector<std::string> arguments;  // arguments[0] is an absolute path.
  bool is_guest = false;   // The program supervises a QEMU process instead of being the VM itself.
  bool can_freeze = true;  // False if a disk's storage has no epochs: pause mode kills such a VM.
  std::string input;       // The first packet on the program's standard input. It may hold secrets.
};

// The desired state of one instance. Requests are idempotent.
struct InstanceRequest {
  Incarnation incarnation;
  VmId vm;
  Epoch epoch;
  InstanceGoal goal = InstanceGoal::kRun;
  LaunchSpec launch;           // kRun and kReceive.
  Epoch target_epoch;          // kSend. Each target_epoch starts at most one transfer.
  std::string send_arguments;  // kSend. Opaque to the core.
  bool is_forced = false;      // kStop: kill at once, without a guest shutdown.
  // The driver receives a change only under a usable lease, or before a kShutDown.
  InstanceAttributes attributes;
};

enum class InstanceOperation {
  kLaunch,         // Answer with kRunning or kStopped.
  kLaunchStandby,  // Answer with kStandby or kStopped.
  kSend,           // Answer with kSendFailed, or with kStopped and StopCause::kMigrated.
  kResume,    // Run a standby, or cancel a source's transfer. Answer with kRunning or kStopped.
  kShutDown,  // Like kKill, but a guest first gets time to shut down.
  kKill,      // Answer with kStopped once the process is gone and its I/O is closed.
  kFreeze,    // Call handle_frozen() once no thread of the instance can run.
  kUpdate,    // Send the changed InstanceRequest::attributes, as every operation does first.
  kThaw,      // Undo kFreeze. An instance paused by a migration stays paused.
};

struct InstanceAction {
  InstanceOperation operation = InstanceOperation::kKill;
  InstanceRequest request;  // Names the instance, and holds the parameters of the operation.
};

// The instances of one incarnation, and the highest epoch of each VM. Performs no I/O.
class InstanceTable {
 public:
  // Admits a launch at most once for each epoch, and never below the VM's highest epoch.
  void handle_request(const InstanceRequest& request);
  void handle_report(const InstanceReport& report);
  void handle_frozen(VmId vm, Epoch epoch);
  void handle_exit(VmId vm, Epoch epoch);

  // Emits the launches, transfers and resumptions that are due. Precondition: the lease is usable.
  void start_pending_operations();
  void kill_all();
  void freeze_all();
  void thaw_all();

  bool is_empty() const { return instances_.empty(); }
  bool are_all_frozen() const;
  // Returns the report of each existing instance, and of each VM's highest stopped epoch.
  std::vector<InstanceReport> get_reports() const;
  std::vector<InstanceAction> take_actions() { return std::exchange(actions_, {}); }
  std::vector<InstanceReport> take_reports() { return std::exchange(reports_, {}); }

 private:
  enum class State { kPending, kActive, kFreezing, kFrozen, kKilled, kExited };
  struct Instance {
    InstanceRequest request;
    InstanceReport report;
    State state = State::kPending;
    StopCause stop_cause = StopCause::kNone;  // Set once the watchdog has begun to stop it.
    Epoch last_target_epoch;
    bool needs_resume = false;  // It is a standby, or a source that has begun a transfer.
    bool has_new_attributes = false;
  };
  using Instances = std::map<std::pair<VmId, Epoch>, Instance>;

  void admit_instance(const InstanceRequest& request);
  void start_next_operation(Instance& instance);
  void stop_instance(Instances::iterator position, StopCause cause, InstanceOperation operation);
  void record_stop(const InstanceReport& report);
  Epoch get_highest_epoch(VmId vm) const;

  Instances instances_;  // Admitted and not verified to be gone.
  std::map<VmId, InstanceReport> last_stops_;
  std::vector<InstanceAction> actions_;
  std::vector<InstanceReport> reports_;
};

}  // namespace qfence

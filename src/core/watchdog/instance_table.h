#pragma once

#include <array>
#include <map>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/host_runtime.h"

namespace qfence {

// The program that runs one instance. The core interprets only is_guest.
struct LaunchSpec {
  std::vector<std::string> arguments;  // arguments[0] is an absolute path.
  bool is_guest = false;  // The program supervises a QEMU process instead of being the VM itself.
  std::string input;      // The first packet on the program's standard input. It may hold secrets.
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
  bool has_lost_storage = false;  // kStop: do not wait for the storage to confirm the drain.
  // kResume: report an epoch that was never admitted as StopCause::kWithdrawn. With this goal, no
  // version of the watchdog launches the epoch afterwards, or stops an instance that it has.
  bool is_withdrawal = false;
};

enum class InstanceOperation {
  kLaunch,         // Answer with kRunning or kStopped.
  kLaunchStandby,  // Answer with kStandby or kStopped.
  kSend,           // Answer with kSendFailed, or with kStopped and StopCause::kMigrated.
  kResume,    // Run a standby, or cancel a source's transfer. Answer with kRunning or kStopped.
  kShutDown,  // Like kKill, but a guest first gets time to shut down.
  kKill,      // Answer with kStopped once the process is gone and its I/O is closed.
  kFreeze,    // Pause the VM and wait for its I/O. Answer with handle_freeze_progress().
  kBlock,     // Send SIGSTOP. Reset a stand-in VM's connection, which drains it.
  kUpdate,    // Apply `attributes` and has_lost_storage, as every operation does first.
  kThaw,      // Undo kFreeze and kBlock. An instance paused by a migration stays paused.
};

struct InstanceAction {
  InstanceOperation operation = InstanceOperation::kKill;
  InstanceRequest request;  // Names the instance, and holds the parameters of the operation.
};

// How a guest's writes leave the host.
enum class StoragePath {
  kUnfiltered,  // Unknown, or past the storage filter: Fibre Channel, RDMA, an offloading adapter.
  kProcessTcp,  // QEMU's own TCP connections, which end with it: RBD, NBD.
  kKernelTcp,   // A block device over TCP, such as iSCSI. QEMU exits only after its writes end.
  kFileTcp,     // A file system over TCP, which keeps a write after QEMU's exit: SMB, CephFS.
  kNfs,         // The same, and at least one file is on NFS.
};
// In the lines of a driver, indexed by StoragePath.
inline constexpr std::array<std::string_view, 5> kStoragePathNames{"unfiltered", "process_tcp",
                                                                   "kernel_tcp", "file_tcp", "nfs"};

// The answer to the latest kFreeze or kKill. After kBlock or kKill, a known `path` is final.
struct FreezeProgress {
  StoragePath path = StoragePath::kUnfiltered;
  bool is_io_drained = false;  // No write remains on this host, and none can be issued until kThaw.
};

// The instances of one incarnation, and the highest epoch of each VM. Performs no I/O.
class InstanceTable {
 public:
  // Admits a launch at most once for each epoch, and never below the VM's highest epoch.
  void handle_request(const InstanceRequest& request);
  void handle_report(const InstanceReport& report);
  void handle_freeze_progress(VmId vm, Epoch epoch, FreezeProgress progress);

  // Emits the launches, transfers and resumptions that are due. Precondition: the lease is usable.
  void start_pending_operations();
  void kill_all();
  void freeze_all();
  // Blocks each instance that has not drained, or kills it if its path is kUnfiltered.
  void block_instances_with_pending_io();
  void thaw_all();

  bool is_empty() const { return instances_.empty(); }
  // The highest path of the instances that have not drained, killed ones included. kUnfiltered
  // means that the storage filter would gain nothing.
  StoragePath get_pending_io_path() const;
  // Whether no write can leave the host, if the filter is sealed for paths up to sealed_path.
  bool are_all_quiescent(StoragePath sealed_path) const;
  // Returns the report of each existing instance, and of each VM's highest stopped epoch.
  std::vector<InstanceReport> get_reports() const;
  std::vector<InstanceAction> take_actions() { return std::exchange(actions_, {}); }
  std::vector<InstanceReport> take_reports() { return std::exchange(reports_, {}); }

 private:
  enum class State { kPending, kActive, kFrozen, kKilled };
  struct Instance {
    InstanceRequest request;
    InstanceReport report;
    State state = State::kPending;
    StopCause stop_cause = StopCause::kNone;  // Set once the watchdog has begun to stop it.
    Epoch last_target_epoch;
    bool needs_resume = false;  // It is a standby, or a source that has begun a transfer.
    bool has_new_attributes = false;
    FreezeProgress freeze;  // Stays valid after a kill, since the instance then never runs again.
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

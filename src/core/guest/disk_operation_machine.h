#pragma once

#include "base/time.h"
#include "core/guest/cpu_property_filter.h"
#include "core/guest/disk_operation.h"
#include "core/guest/qmp_session.h"

namespace qfence {

// A command waits this long for its claim before it fails. The wait for a commit has no limit.
inline constexpr Duration kDiskRequestTimeout = 10s;

// What the supervisor needs to know of a DiskOperationMachine.
struct DiskOperationStatus {
  enum class Phase {
    kIdle,
    kClaiming,    // Awaits handle_claim(), for the images of `operation`.
    kPausing,     // The claim has succeeded, and QEMU has not received the command.
    kExecuting,   // QEMU has not completed the command, or not reported its chains.
    kCommitting,  // Awaits handle_commit(), for the chains of `graph`.
  };

  Phase phase = Phase::kIdle;
  std::uint64_t sequence = 0;  // Counts the operations.
  DiskOperation operation;
  BlockGraph graph;
  bool has_connected = false;   // libvirtd reaches QEMU only through this machine.
  bool has_new_client = false;  // Another libvirtd has replaced the one that began `operation`.
  // By the id of a pull job that this machine must finalize: the node that it writes.
  std::map<std::string, std::string> pull_jobs;
  bool is_saving_memory = false;  // For a snapshot or a migration.
  std::uint64_t io_error_count = 0;
  std::uint64_t transaction_count = 0;  // libvirt adds and deletes each checkpoint with one.

  // Whether the guest must not execute.
  bool is_switching() const {
    return operation.kind == DiskOperation::Kind::kSwitch && phase > Phase::kClaiming;
  }
  bool operator==(const DiskOperationStatus&) const = default;
};

// Decides which messages pass between libvirtd and QEMU, and when. Performs no I/O and reads no
// clock. Not thread-safe. Call advance() after each input.
//
// Invariant: QEMU writes an image only after the cluster has assigned it to the VM, and the guest
// executes only while each disk's top image is the committed one. A switch runs with the guest
// paused, and its old and new images have the same content, so a failure at any step leaves every
// acknowledged write in the committed image. libvirtd does not see the pause, and sees the result
// of a pivot only after the commit.
class DiskOperationMachine {
 public:
  DiskOperationMachine() = default;
  // Until it is enabled, it shortens the launch with a CpuPropertyFilter.
  explicit DiskOperationMachine(CpuPropertyStore& store) { cpu_filter_.emplace(session_, store); }
  DiskOperationMachine(const DiskOperationMachine&) = delete;
  DiskOperationMachine& operator=(const DiskOperationMachine&) = delete;

  void handle_connect();
  void handle_disconnect();
  void handle_client_line(QmpLine line) { session_.handle_client_line(std::move(line)); }
  void handle_qemu_line(std::string text);

  // These three ignore an earlier operation's `sequence`.
  void handle_claim(std::uint64_t sequence, const Status& result);
  void handle_commit(std::uint64_t sequence);
  // Lets libvirtd see the result of the switch, since only its XML describes the new disk.
  void reveal_switch(std::uint64_t sequence);

  // Every command passes until the guest belongs to the cluster, and after its release.
  void set_enabled(bool is_enabled);
  // While frozen, QEMU receives no command of the client, and no `cont`.
  void set_frozen(bool is_frozen) { is_frozen_ = is_frozen; }
  // Refuses every write and switch until unlock_disks(), for a migration. Fails if an operation is
  // in progress, or has begun since `sequence`.
  bool lock_disks(std::uint64_t sequence);
  void unlock_disks() { are_disks_locked_ = false; }
  // Sends a command of the supervisor at once. Precondition: get_status().has_connected.
  void execute_command(const std::string& name, const QmpValue& arguments,
                       QmpSession::ReplyHandler handle_reply) {
    session_.execute_command(name, arguments, std::move(handle_reply));
  }

  // Returns the latest time for the next call. Precondition: `now` never decreases.
  MonotonicTime advance(MonotonicTime now);
  QmpOutput take_output() { return session_.take_output(); }
  const DiskOperationStatus& get_status() const { return status_; }

 private:
  using Phase = DiskOperationStatus::Phase;
  using Kind = DiskOperation::Kind;

  bool dispatch_command();
  void pass_command(const ClientCommand& command);
  void start_pull(ClientCommand command);
  void finalize_pulls();
  void record_success(const QmpValue& command);
  void begin_operation(DiskOperation operation);
  void pause_guest();
  void execute_operation();
  void query_chains();
  void finish_operation();
  void refuse_operation(const std::string& reason);
  void handle_event(const QmpValue& event, std::string text);
  void resume_guest();
  void keep_guest_paused();

  QmpSession session_;
  std::optional<CpuPropertyFilter> cpu_filter_;
  DiskOperationStatus status_;
  bool is_launching_ = true;
  bool is_enabled_ = false;
  bool is_frozen_ = false;
  bool are_disks_locked_ = false;
  ClientCommand command_;  // That of status_.operation.
  // The next step of the operation, which a freeze delays.
  void (DiskOperationMachine::*next_step_)() = nullptr;
  std::optional<MonotonicTime> deadline_;
  std::vector<std::string> pending_pulls_;  // The ids of those pull_jobs that have copied all data.
  bool is_job_running_ = false;             // QEMU has not reported the end of operation.job_id.
  bool has_reply_ = false;                  // QEMU has answered command_.
  bool is_stopping_ = false;  // The next STOP event is the result of this machine's `stop`.
  bool is_resuming_ = false;  // The same for RESUME and `cont`.
  // Set while the client believes that a guest runs which this machine has paused.
  std::optional<std::string> hidden_stop_event_;
};

}  // namespace qfence

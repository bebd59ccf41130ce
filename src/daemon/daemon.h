#pragma once

#include <memory>

#include "base/os/thread_pool.h"
#include "config/daemon_config.h"
#include "daemon/api/api_server.h"
#include "daemon/event_log.h"
#include "daemon/host/cpu_sampler.h"
#include "daemon/host/host_runtime.h"
#include "daemon/host/ready_check_runner.h"
#include "daemon/key_manager.h"
#include "daemon/lease_thread.h"
#include "daemon/node_backend.h"
#include "daemon/raft_store/state_store.h"
#include "daemon/state_disk_monitor.h"
#include "daemon/status_log.h"
#include "daemon/storage/block_service_claimer.h"
#include "daemon/storage/storage_helpers.h"
#include "daemon/transport/peer_transport.h"
#include "daemon/witness.h"

namespace qfence {

// Drives a Node on the calling thread, and connects it to the lease, disk and API threads, its
// peers and its watchdog.
class Daemon {
 public:
  static Result<std::unique_ptr<Daemon>> start_daemon(const DaemonConfig& config);
  ~Daemon();

  // Handles inputs until signal_descriptor is readable (true) or a host shutdown is complete.
  bool run_until_signal(int signal_descriptor);
  void begin_host_shutdown() { node_.begin_host_shutdown(); }
  void reopen_event_log() { event_log_.reopen_file(); }
  // Waits for the outstanding write, so that the watchdog's mark matches the disk and the next
  // daemon needs no recovery. After a timeout (false), the destructor would block on the disk.
  // Keeps the lease for as long as the process could not exit.
  bool finish_write(Duration timeout);

 private:
  Daemon(const DaemonConfig& config, const KeyringPointer& keyring, OpenedStateStore store,
         std::unique_ptr<HostRuntime> runtime, std::unique_ptr<LeaseThread> lease);

  void restart_when_state_opens(const std::filesystem::path& directory,
                                const StoreIdentity& identity);
  Status open_endpoints(const DaemonConfig& config);
  LeaseThreadCallbacks make_lease_callbacks();
  void distribute_keyring(const KeyringPointer& keyring);
  void receive_runtime_output();
  void wait_for_watchdog_status();
  void handle_watchdog_status(const WatchdogStatus& status);
  void update_witness_status();
  void apply_node_output();
  void submit_write(WriteBatch batch);
  void start_admission_check(std::shared_ptr<AdmissionCheck> check);
  void start_background_task(TaskPointer task);
  void flush_transport();

  TaskQueue tasks_;
  EventLog event_log_;
  StatusLog status_log_;
  StateDiskMonitor disk_monitor_;
  std::unique_ptr<StateStore> store_;      // For the disk thread only. Null if it did not open.
  std::unique_ptr<HostRuntime> runtime_;   // Null on a host without a hypervisor.
  std::optional<MarkFile> own_mark_;       // Set if runtime_ is null.
  std::optional<CpuSampler> cpu_sampler_;  // Stand-in VMs share their machine with other hosts.
  StorageHelpers storage_helpers_;
  ReadyCheckRunner ready_checks_;
  BlockServiceClaimer block_service_claimer_;
  Node node_;
  NodeBackend backend_;
  ApiServer api_;
  PeerTransport transport_;
  std::optional<DiskThread> disk_;  // Empty only during destruction.
  std::unique_ptr<LeaseThread> lease_;
  KeyManager keys_;
  ThreadPool admission_worker_{"admission"};
  std::array<ThreadPool, kTaskKindCount> task_workers_{
      ThreadPool{"entries"}, ThreadPool{"snapshots"}, ThreadPool{"plans"},
      ThreadPool{"recovery-plans"}, ThreadPool{"withdrawals"}};
  ThreadPool domain_list_worker_{"domain-list"};
  std::jthread webhook_sender_;
  std::jthread domain_guard_;
  bool is_writing_ = false;
};

}  // namespace qfence

#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "core/node/node.h"
#include "simulation/simulated_keyring.h"
#include "simulation/simulated_links.h"
#include "simulation/simulated_watchdog.h"

namespace qfence {

struct DaemonOptions {
  std::size_t snapshot_entry_count = 5000;
  Duration max_fsync_time = 5ms;
  RackRelayOptions rack_relays;
  PacingOptions pacing;
  std::uint32_t shard_count = 0;  // Of the block service.
  std::size_t max_step_work_bytes = kMaxStepWorkBytes;
  std::size_t max_uncompressed_request_bytes = SIZE_MAX;
  Duration min_task_time = 100us;  // Of a BackgroundTask.
  Duration max_task_time = 20ms;
  bool is_state_compared = true;  // With that of the other hosts, which dominates a large cluster.
};

struct DaemonUsage {
  Duration node_cpu_time{};  // Includes the background tasks.
  Duration lease_cpu_time{};
  std::size_t message_count = 0;  // Sent, like the next two.
  std::size_t message_bytes = 0;
  std::size_t datagram_count = 0;
};

// The production Node and LeaseEngine on two threads, and a state disk that loses unsynced writes.
class SimulatedDaemon {
 public:
  SimulatedDaemon(Environment& environment, HostId host, const DaemonOptions& options,
                  const DriftingClock& clock, SimulatedWatchdog& watchdog);

  void start_process();
  void kill_process();
  // Precondition: the daemon is down.
  void erase_runtime_directory();
  void pause_process(Duration duration);
  void pause_node_thread(Duration duration) { node_thread_.pause_for(duration); }
  void stall_disk(Duration duration) { disk_stall_end_time_ = environment_.get_time() + duration; }
  // The daemon replicates and renews as usual, but no report or request of it reaches the leader.
  void set_drops_proposals(bool drops_proposals) { drops_proposals_ = drops_proposals; }
  void set_min_lease(Duration min_lease) { min_lease_ = min_lease; }
  void set_storage_health(bool is_reachable);
  void handle_watchdog_output(const std::optional<WatchdogStatus>& status,
                              const std::vector<InstanceReport>& reports);
  void handle_watchdog_reconnect();
  // Calls `task` on the node thread, unless the daemon is down.
  void run_on_node(const std::function<void(Node&, MonotonicTime)>& task);

  // Null while the daemon is down.
  const Node* find_node() const { return node_ ? &*node_ : nullptr; }
  const LeaseReport& get_lease_report() const { return *lease_report_; }
  StoredState& get_disk() { return disk_; }
  // Since the previous call. CPU time is measured from the first call on.
  DaemonUsage take_usage();

 private:
  MonotonicTime get_now() const { return clock_.to_local_time(environment_.get_time()); }
  // Returns false, and opens a stream as the transport does, if either side lacks a key.
  bool authenticate_datagram(SimulatedDaemon& sender);
  void run_node_step();
  void send_message(PeerMessage message);
  void run_lease_step();
  void receive_datagram(HostId from, const std::string& bytes, LinkSet links);
  void deliver_view();
  void start_write(const WriteBatch& batch);
  void record_events(const NodeOutput& output);

  Environment& environment_;
  HostId host_;
  DaemonOptions options_;
  const DriftingClock& clock_;
  SimulatedWatchdog& watchdog_;
  SimulatedThread node_thread_;
  SimulatedThread lease_thread_;
  SimulatedThread disk_thread_;
  std::optional<Node> node_;
  std::optional<LeaseEngine> lease_engine_;
  std::shared_ptr<const LeaseView> published_view_;
  std::shared_ptr<const LeaseReport> lease_report_;
  Duration min_lease_{};
  StoredState disk_;
  SimulatedKeyring keyring_;
  SimulatedLinks links_;
  HostSet stream_peers_;  // A stream needs only the CA, so it works across a missed rotation.
  GrantRecord grant_record_;
  WatchdogStatus watchdog_status_;  // The last one; the next daemon first renews with it.
  TrueTime disk_stall_end_time_{};
  LogIndex checked_index_;
  DaemonUsage usage_;
  bool has_storage_ = true;
  bool drops_proposals_ = false;
  bool is_outdated_ = false;
  std::uint64_t start_count_ = 0;
};

}  // namespace qfence

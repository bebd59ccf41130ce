#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/agent/claim_guard.h"
#include "core/agent/host_agent.h"
#include "core/leader/boot_monitor.h"
#include "core/leader/controller.h"
#include "core/lease/lease_engine.h"
#include "core/log/cluster_clock.h"
#include "core/log/entry_applier.h"
#include "core/node/commit_pacer.h"
#include "core/node/election_pacer.h"
#include "core/node/host_shutdown.h"
#include "core/node/leadership_transfer.h"
#include "core/node/lease_view_builder.h"
#include "core/node/slot_executor.h"
#include "core/node/snapshot_manager.h"
#include "core/raft/raft_node.h"
#include "core/routing/node_types.h"
#include "core/routing/rack_router.h"
#include "core/routing/request_tracker.h"
#include "core/state/cluster_state.h"

namespace qfence {

struct NodeOptions {
  HostId self;
  std::uint64_t random_seed = 0;  // Must differ in each run of a daemon.
  // The log is compacted after this many entries, or more in proportion to the size of the state.
  std::size_t snapshot_entry_count = 5000;
  RackRelayOptions rack_relays;
  PacingOptions pacing;
  std::uint32_t shard_count = 0;  // Of the block service, in this host's configuration.
  std::uint32_t supported_feature_version = kFeatureVersion;
  std::size_t max_step_work_bytes = kMaxStepWorkBytes;  // More work becomes a BackgroundTask.
  LoopRunner run_loop = run_loop_serially;              // For the segments of a snapshot.
};

// Effects of the inputs since the previous output. The caller logs `events` before it sends
// `messages`, applies watchdog_policy before instance_commands, and publishes get_state() before it
// answers `outcomes`.
struct [[nodiscard]] NodeOutput {
  // At most one batch is outstanding. Retry it until it is durable, give its mark to the watchdog,
  // then call handle_persisted.
  std::optional<WriteBatch> write;
  std::vector<PeerMessage> messages;
  std::shared_ptr<const LeaseView> lease_view;  // Set if it changed.
  std::optional<WatchdogPolicy> watchdog_policy;
  std::vector<InstanceCommand> instance_commands;
  std::vector<storage_pb::Request> storage_requests;
  std::vector<ready_pb::Request> ready_requests;
  std::vector<RequestOutcome> outcomes;
  // If set, compute its verdicts on another thread, then call handle_completed_check.
  std::shared_ptr<AdmissionCheck> admission_check;
  // Run each on another thread, one for each TaskKind, then call handle_completed_task.
  std::vector<TaskPointer> tasks;

  LogIndex snapshot_revision;  // Set if a snapshot skipped the events through this revision.
  EventList events;
  bool are_events_from_leader = false;  // This host committed them, so it writes the event log.
  std::optional<Term> elected_term;     // Set if this host became the leader.
  bool has_state_changed = false;       // Also give the new revision to the lease engine.
  // Hosts, addresses, credentials or tokens may have changed.
  bool have_credentials_changed = false;
};

// The local view of one host; possibly stale.
struct NodeStatus {
  RaftStatus raft;
  // The state was up to date at some time after this daemon started.
  bool is_synchronized = false;
  HostId relay;  // Set while traffic to the leader passes through another host.
  std::size_t pending_request_count = 0;
  std::string state_disk_fault;
};

// The state after every entry of one host's log, including those that may not be committed.
struct UncommittedState {
  std::shared_ptr<const ClusterState> state;
  Term last_term;
  bool is_log_verified = false;  // The state includes every entry that this host acknowledged.
};

// One host's control logic: log replica, request handling, VM agent and, while it leads, the
// cluster's controller. Performs no I/O and reads no clock. Not thread-safe. After any number of
// inputs call take_output, and again at get_next_wakeup(). `now` never decreases.
class Node {
 public:
  // `mark` is what this host's running watchdog remembers, if anything.
  Node(const NodeOptions& options, const StoredState& stored,
       const std::optional<LastPersistedRaftState>& mark, MonotonicTime now);
  Node(const Node&) = delete;
  Node& operator=(const Node&) = delete;
  ~Node();

  // `from` is authenticated. Ignores malformed bytes.
  void handle_message(HostId from, std::string_view bytes, MonotonicTime now);
  void handle_persisted(std::uint64_t sequence, MonotonicTime now) {
    raft_.handle_persisted(sequence, now);
  }
  void handle_lease_report(std::shared_ptr<const LeaseReport> report);

  // The watchdog connection was made anew or lost. The node forgets the status and the instances.
  void handle_watchdog_reconnect() {
    agent_.handle_watchdog_reconnect();
    ++agent_run_id_;
  }
  void handle_watchdog_status(const WatchdogStatus& status) {
    agent_.handle_watchdog_status(status);
  }
  void handle_instance_report(const InstanceReport& report) {
    agent_.handle_instance_report(report);
  }
  void handle_storage_health(bool is_reachable) { agent_.handle_storage_health(is_reachable); }
  void handle_storage_reply(storage_pb::Reply reply) {
    if (!slot_executor_.handle_storage_reply(reply)) {
      claim_guard_.handle_storage_reply(reply);
      agent_.handle_storage_reply(std::move(reply));
    }
  }
  void handle_ready_verdict(const ready_pb::Verdict& verdict) {
    agent_.handle_ready_verdict(verdict);
  }
  // Call before the first watchdog status, if the hypervisor detects a capacity.
  void handle_hypervisor_status(const HypervisorStatus& status) {
    agent_.handle_hypervisor_status(status);
  }
  void handle_cpu_sample(const CpuSample& sample, MonotonicTime now) {
    agent_.handle_cpu_sample(sample, now);
  }
  void set_detected_capacity(Resources capacity) { agent_.set_detected_capacity(capacity); }

  // Each request gets exactly one RequestOutcome, within at most 60 s.
  void submit_change(RequestId id, ChangeRequest request, MonotonicTime now) {
    requests_.submit_change(id, std::move(request), now);
  }
  // After a successful outcome, get_state() is linearizable for this read.
  void submit_read(RequestId id, MonotonicTime now) { requests_.submit_read(id, now); }
  void handle_completed_check(Term term);
  static void handle_completed_task(BackgroundTask& task) { task.is_complete = true; }
  Status accept_bare_majority(MonotonicTime now) { return raft_.accept_bare_majority(now); }

  // Clean shutdown of the host: moves its VMs and the leadership to other hosts.
  void begin_host_shutdown() { agent_.begin_shutdown(); }
  bool is_host_shutdown_complete() const { return raft_.is_shutdown_complete(); }
  // `fault` describes why the state directory cannot be written; it is empty if it can.
  void set_state_disk_fault(std::string fault) {
    raft_.set_disk_fault(!fault.empty());
    state_disk_fault_ = std::move(fault);
  }

  // wall_time_ms is Unix time, stamped on entries for display only.
  NodeOutput take_output(MonotonicTime now, std::int64_t wall_time_ms);
  // Valid after take_output. May be in the past.
  MonotonicTime get_next_wakeup() const;

  // The applied state. The stored state is loaded by the first take_output.
  const ClusterState& get_state() const { return applier_.get_state(); }
  UncommittedState compute_uncommitted_state() const;
  // A lower bound of the leader's cluster time.
  std::int64_t get_cluster_time_ms(MonotonicTime now) const { return clock_.get_time_ms(now); }
  NodeStatus get_status() const;  // O(voters) without a leader.
  const RaftNode& get_raft() const { return raft_; }

 private:
  void handle_envelope(HostId origin, node_pb::Envelope& envelope, MonotonicTime now);
  // `to` may be this host.
  void send_envelope(HostId to, node_pb::Envelope envelope, MonotonicTime now);
  void record_stall_notice(bool expects_stall, MonotonicTime now);
  Duration get_expected_stall(MonotonicTime now) const;
  void process_raft_output(MonotonicTime now, NodeOutput& output);
  void install_snapshot(const SnapshotPointer& snapshot, MonotonicTime now, NodeOutput& output);
  void handle_applied_entry(const LogEntry& log_entry, const cluster_pb::Entry& entry,
                            const ApplyResult& result, const AppliedChangePointer& change,
                            MonotonicTime now, NodeOutput& output);
  void update_leadership(MonotonicTime now, NodeOutput& output);
  // The term of the last entry that precedes this new leader's own.
  Term find_inherited_term() const;
  void guard_frozen_guests(MonotonicTime now, NodeOutput& output);
  void run_agent(MonotonicTime now, NodeOutput& output);
  void send_proposal(node_pb::Proposal proposal, MonotonicTime now);
  void send_slot_replies(MonotonicTime now);
  void run_controller(const LeaderTimes& times);
  void transfer_leadership_if_ineligible(MonotonicTime now);
  bool can_run_agent() const;
  bool is_synchronized() const;
  void update_shutdown(bool has_majority, MonotonicTime now);

  NodeOptions options_;
  RaftNode raft_;
  EntryApplier applier_;
  BackgroundTasks tasks_{options_.max_step_work_bytes};
  CommitPacer commit_pacer_{applier_, tasks_};
  ElectionPacer election_pacer_{raft_, applier_, tasks_};
  SnapshotManager snapshots_{
      {options_.snapshot_entry_count, options_.random_seed, options_.run_loop}, applier_, tasks_};
  std::string state_disk_fault_;
  std::optional<LogIndex> synchronization_index_;
  ClusterClock clock_;
  Router router_;
  RackRouter rack_router_;
  RequestTracker requests_;
  HostAgent agent_;
  ClaimGuard claim_guard_;  // Runs until agent_ first does.
  SlotExecutor slot_executor_{options_.self, options_.shard_count};
  bool has_run_agent_ = false;
  std::uint32_t agent_run_id_ = static_cast<std::uint32_t>(options_.random_seed);
  MonotonicTime stall_notice_expiry_ = MonotonicTime::min();
  std::pair<Term, MonotonicTime> last_leader_request_;  // Its term, and when it arrived.
  LeaseViewBuilder view_builder_;
  std::shared_ptr<const LeaseReport> report_ = std::make_shared<LeaseReport>();
  std::pair<Term, HostId> leadership_;
  std::optional<Controller> controller_;     // From this host's election to the end of that term.
  std::optional<BootMonitor> boot_monitor_;  // In use while controller_ is set.
  MonotonicTime majority_time_;              // When this leader last reached a majority directly.
  LeadershipTransfer leadership_transfer_;
  MonotonicTime leader_time_;  // When this host last knew of a leader, or started.
  HostShutdown shutdown_{options_.self};
  std::optional<MonotonicTime> departure_time_;  // Since when this host has left the cluster.
};

}  // namespace qfence

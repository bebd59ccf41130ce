#pragma once

#include <memory>
#include <utility>

#include "core/lease/lease_view.h"
#include "core/raft/raft_node.h"
#include "core/state/cluster_state.h"

namespace qfence {

// Derives the lease engine's view from the log, the applied state and the watchdog.
class LeaseViewBuilder {
 public:
  // Call before the first output of `raft`, while its log is still the stored one.
  LeaseViewBuilder(HostId self, const RaftNode& raft);

  void handle_host_change() { is_outdated_ = true; }
  void set_sends_stall_heartbeats(bool sends_heartbeats) {
    is_outdated_ |= std::exchange(sends_stall_heartbeats_, sends_heartbeats) != sends_heartbeats;
  }
  void set_probed_hosts(const std::vector<HostId>& hosts) {
    is_outdated_ |= std::exchange(probed_hosts_, hosts) != hosts;
  }
  // Returns null if the view is unchanged.
  std::shared_ptr<const LeaseView> take_view(const ClusterState& state,
                                             const WatchdogStatus& watchdog);

 private:
  struct AppendedRevoke {
    LogIndex index;
    Term term;
    HostId host;
    Incarnation incarnation;
  };

  struct StoredRevocation {
    LogIndex index;
    HostId host;
    Incarnation refused_through;
  };

  bool is_uncommitted(LogIndex index, Term term) const;
  void update_appended_revokes();
  void add_appended_revokes(LeaseView& view) const;
  LogIndex get_durable_commit_index() const;
  void add_hosts(const ClusterState& state, LeaseView& view);
  void scan_stored_entries(ClusterState state, LogIndex last_index);
  void refuse_stored_revocations(const ClusterState& state, LeaseView& view);

  HostId self_;
  const RaftNode& raft_;
  LogIndex stored_last_index_;                        // Unset once the applied index has passed it.
  std::vector<StoredRevocation> stored_revocations_;  // In the entries up to scanned_stored_entry_.
  LogPosition scanned_stored_entry_;
  bool is_outdated_ = true;
  bool sends_stall_heartbeats_ = false;
  std::vector<HostId> probed_hosts_;
  bool awaits_durability_ = false;
  LogIndex durable_commit_index_;
  LogIndex applied_index_;
  LogIndex term_durable_index_;  // The durable index; unset while the current term is not durable.
  std::vector<AppendedRevoke>
      appended_revokes_;  // In the uncommitted entries up to scanned_index_.
  LogIndex scanned_index_;
  Term scanned_term_;
  LogPosition latest_configuration_;
  LogPosition committed_configuration_;
  std::shared_ptr<const LeaseView> view_;
};

}  // namespace qfence

#pragma once

#include <optional>
#include <unordered_map>
#include <vector>

#include "core/raft/raft_node.h"
#include "core/state/cluster_state.h"

namespace qfence {

struct RackRelayOptions {
  // A cluster or a rack below these sizes gets its messages directly.
  std::size_t min_voter_count = 101;
  std::size_t min_rack_size = 4;
  // If more paths than this are slow, the cause is overload, which direct copies would worsen.
  std::size_t max_direct_count = 96;
};

struct PathChoice {
  HostId relay;                  // Unset: send the message directly.
  HostId probed_relay;           // If set, also send a probe through this host.
  bool maintains_stream = true;  // False while a direct path is probably temporary.
};

// The leader's choice of each rack's relay, and of the path to each follower. A follower is reached
// through the relay only while that path answers within get_response_timeout().
class RackPaths {
 public:
  RackPaths(HostId self, const RaftNode& raft, const RackRelayOptions& options)
      : self_(self), raft_(raft), options_(options) {}

  // Keeps what is known of each path.
  void group_followers(const ClusterState& state, MonotonicTime now);
  PathChoice choose_path(const RaftMessage& message, MonotonicTime now);
  // `follower` has answered, on any path.
  void record_contact(HostId follower, MonotonicTime now);
  // `follower` has answered, through a relay, what this host sent at send_time.
  void confirm_path(HostId follower, MonotonicTime send_time, MonotonicTime now);

 private:
  struct Group {
    std::vector<HostId> members;
    std::size_t relay_index = 0;
    // Members that answer, but not within the timeout through the relay.
    std::size_t direct_count = 0;
    MonotonicTime working_time;  // When most paths last worked, or the relay was chosen.
    MonotonicTime next_check_time;
    Duration round_trip{};        // To the relay itself.
    MonotonicTime sample_time;    // Only a request sent after this time updates round_trip.
    MonotonicTime bulk_end_time;  // Until then, responses may wait behind a large payload.
  };
  struct Path {
    std::size_t group_index = 0;
    bool is_working = false;
    std::optional<MonotonicTime> unconfirmed_since;
    MonotonicTime contact_time;
    MonotonicTime return_time;  // The first contact after an election timeout without one.
    MonotonicTime usable_time;  // When the path last failed, answered late, or was untested.
    std::optional<MonotonicTime> failure_time;
    Duration hold_down{};  // The path stays unused this long after failure_time.
  };

  void add_group(std::vector<HostId> members, std::unordered_map<HostId, Path>& previous_paths,
                 MonotonicTime now);
  void update_direct_round_trip();
  void check_relay(Group& group, MonotonicTime now);
  static void fail_path(Path& path, MonotonicTime now);
  bool is_in_grace_period(const Path& path, MonotonicTime now) const;
  bool relays_large_payloads(const Path& path, MonotonicTime now) const;
  bool is_responsive(const Path& path, MonotonicTime now) const;
  Duration get_max_relay_delay() const;
  Duration get_response_timeout(const Group& group, MonotonicTime now) const;

  HostId self_;
  const RaftNode& raft_;
  RackRelayOptions options_;
  std::vector<Group> groups_;
  std::size_t direct_count_ = 0;  // The sum over groups_.
  Duration direct_round_trip_{};  // The median over the relays.
  std::unordered_map<HostId, Path> paths_;
};

}  // namespace qfence

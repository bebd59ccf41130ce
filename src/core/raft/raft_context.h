#pragma once

#include <set>
#include <unordered_map>

#include "core/raft/election_backoff.h"
#include "core/raft/quorum.h"
#include "core/raft/raft_log.h"
#include "core/raft/round_trip_estimator.h"

namespace qfence {

// A bijective hash (the finalizer of SplitMix64).
constexpr std::uint64_t scramble_bits(std::uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

// The state that a RaftNode's roles share.
struct RaftContext {
  RaftContext(const RaftOptions& node_options, const StoredState& stored,
              const std::optional<LastPersistedRaftState>& mark, MonotonicTime start_time);

  const Configuration& get_configuration() const {
    return log.get_latest_configuration().configuration;
  }
  const std::vector<HostId>& get_voters() const { return get_configuration().voters; }
  // A recovery takes effect once it is durable, so that a restart of the daemon cannot undo it.
  DiskTrust get_trust() const { return std::min(hard_state.trust, durable_hard_state.trust); }
  DiskStatus get_disk_status() const {
    return {get_trust(), hard_state.is_copy && get_trust() == DiskTrust::kUnverified,
            get_configuration().trusts_intact_disks};
  }
  bool is_vote_durable() const {
    return durable_hard_state.term == hard_state.term && durable_hard_state.vote == hard_state.vote;
  }
  bool is_vote_pending() const { return hard_state.vote.is_set() && !is_vote_durable(); }
  bool has_only_founding_state() const { return log.get_last_position().term == kFoundingTerm; }
  bool accepts_bare_majority() const { return now < override_expiry; }
  QuorumCounter make_quorum_counter() const;
  // Whether `feature_version` is too old for a rolling upgrade.
  bool is_obsolete(std::uint32_t feature_version) const {
    return feature_version + 1 < options.supported_feature_version;
  }
  // If so, only upgraded voters count, and a leader raises the version before any other entry.
  bool is_cold_upgrade() const { return is_obsolete(get_configuration().feature_version); }

  // Also the retransmission interval. It does not depend on the round trip: requests are pipelined.
  // It grows with the voter count to bound the idle CPU of the leader.
  Duration get_heartbeat_interval() const {
    const auto voter_count = std::ssize(get_voters());
    return has_short_timers()
               ? 250ms
               : std::min(std::max(250ms + voter_count * 1ms, voter_count * 7ms), 750ms);
  }
  // A 0.4.0 leader, and one of many voters, sends too few heartbeats for the short timers.
  bool has_short_timers() const {
    return get_configuration().feature_version > 0 && get_voters().size() <= 100;
  }
  Duration get_max_quorum_wait() const {
    return std::ssize(get_voters()) * options.pacing.quorum_wait_per_voter;
  }
  Duration get_election_timeout() const {
    return 500ms + 2 * get_heartbeat_interval() + 2 * round_trips.get_estimate() +
           backoff.get_level() * std::ssize(get_voters()) * 2ms + expected_stall;
  }
  // How long a follower waits for its leader. Requests wait that long after the loss of a leader.
  // A constant delay does not lengthen the gaps between heartbeats, so with the short timers this
  // includes only half a round trip, for jitter.
  Duration get_leader_timeout() const {
    return get_election_timeout() -
           (has_short_timers() ? 400ms + round_trips.get_estimate() * 3 / 2 : 0ms);
  }
  // How long every reachable voter gets to object before unverified disks count.
  Duration get_cold_start_delay() const {
    return get_heartbeat_interval() + round_trips.get_estimate();
  }
  bool has_leader_contact_within(Duration interval) const {
    return last_leader_contact && now < *last_leader_contact + interval;
  }

  // Both queue a message, whose body the caller fills before it queues another.
  raft_pb::Message& send_request(HostId to, std::uint64_t round);
  raft_pb::Message& send_response(HostId to, const raft_pb::RequestTag& tag);

  RaftOptions options;
  MonotonicTime now;
  RaftLog log;
  HardState hard_state;  // commit_index and write_sequence are those of the newest batch.
  HardState durable_hard_state;
  bool has_disk_fault = false;
  MonotonicTime snapshot_release_time = MonotonicTime::min();  // Postponed by each transfer.
  PeerRoundTripEstimator round_trips;
  ElectionBackoff backoff;
  Duration expected_stall{};  // See RaftNode::set_expected_stall().
  // Numbers requests. It starts at a random value, since a boot id can outlast a daemon.
  std::uint64_t last_round;
  std::vector<HostId> outdated_voters;  // As of the latest round of the leader.
  DiskFaults disk_faults;               // Likewise.
  std::set<HostId> ignored_peers;       // By their latest messages.
  HostId last_leader;
  Term last_leader_term;
  std::optional<MonotonicTime> last_leader_contact;
  MonotonicTime override_expiry = MonotonicTime::min();
  // For each peer, the highest committed index that it acknowledged while this host led.
  std::unordered_map<HostId, LogIndex> acknowledged_indexes;
  std::vector<RaftMessage> outbox;
  std::vector<RaftMessage> loopback;  // Messages to this host.
};

}  // namespace qfence

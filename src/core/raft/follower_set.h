#pragma once

#include <map>

#include "base/result.h"
#include "core/raft/replicator.h"

namespace qfence {

// A leader's followers, and the quorums that they form together with it. Queries are O(voters).
class FollowerSet {
 public:
  // `is_cold_start`: the election has already waited for objections to unverified disks.
  FollowerSet(RaftContext& context, bool is_cold_start);

  std::map<HostId, Replicator>& get_replicators() { return replicators_; }
  const std::map<HostId, Replicator>& get_replicators() const { return replicators_; }

  // Checks that `configuration` may follow the latest one.
  Status validate_configuration(const Configuration& configuration) const;
  // Precondition: `configuration` is valid, and its entry is appended next.
  void change_configuration(const Configuration& configuration);

  // The highest index that is durable on a quorum; at least the commit index.
  LogIndex find_quorum_index() const;
  // The highest round that a majority of recovered voters has answered.
  std::uint64_t find_confirmed_round() const;
  // A lower bound on the responses that must arrive before a majority satisfies `predicate`.
  std::size_t count_missing_responses(
      const std::function<bool(const Replicator&)>& predicate) const;
  // Adds this host and its responsive followers to `counter`.
  QuorumCounter count_responsive_voters(QuorumCounter counter) const;
  // Nothing if `voter` is not responsive.
  std::optional<DiskStatus> find_responsive_disk(HostId voter) const;
  DiskFaults count_disk_faults(std::size_t max_listed_count) const;
  // Whether a majority, or every follower that answers, has received none of the data that it lacks
  // for `timeout`.
  bool is_replication_stalled(Duration timeout) const;
  // Up to max_count voters that have not reported support for `feature_version` in this term.
  std::vector<HostId> list_outdated_voters(std::uint32_t feature_version,
                                           std::size_t max_count) const;
  // Unset if none of `targets` (empty: of all followers) is responsive and recovered.
  HostId select_successor(const std::vector<HostId>& targets) const;
  // A joining voter becomes an ordinary one once it is verified.
  void clear_joining_voter_if_recovered(HostId follower);

 private:
  // Counts joining_voter, which is joining_voter_ or unset, as a copy of the latest configuration.
  LogIndex find_quorum_index(HostId joining_voter) const;
  DiskTrust get_responsive_trust(HostId voter) const;  // kIncomplete if it is not responsive.
  DiskStatus get_commit_status(const Replicator& replicator) const;

  RaftContext& context_;
  std::map<HostId, Replicator> replicators_;
  // Unverified boots that first respond before this time count without a delay.
  MonotonicTime cold_start_end_time_;
  // The voter whose addition by this leader made the latest configuration even-sized. It starts
  // only after that entry commits, so the entry does not wait for it; and it counts before it has
  // recovered, or one voter could never add a second. This is safe because the other members of
  // such a quorum are a majority of the previous configuration, and so intersect every majority, of
  // either configuration, that can elect the next leader. That argument needs verified disks, so
  // it never completes the cold quorum of a commit.
  HostId joining_voter_;
};

}  // namespace qfence

#include "core/leader/voter_change.h"

#include <algorithm>
#include <iterator>

namespace qfence {

// A majority of an even number of voters remains one after either change.
HostId find_critical_voter(const Configuration& current, const Configuration& next) {
  std::vector<HostId> changed_voters;
  std::ranges::set_symmetric_difference(current.voters, next.voters,
                                        std::back_inserter(changed_voters));
  return changed_voters.size() == 1 && current.voters.size() % 2 == 1 && current.voters.size() > 1
             ? changed_voters.front()
             : HostId();
}

node_pb::SilenceQuery answer_voter_change_query(node_pb::SilenceQuery query,
                                                const Configuration& configuration,
                                                const LeaseReport& report, const Router& router) {
  std::vector<HostId> reached_voters = configuration.voters;
  std::erase_if(reached_voters, [&](HostId voter) {
    return voter.get_value() >= report.hosts.size() ||
           !report.hosts[voter.get_value()].is_reached || router.get_relay(voter).is_set();
  });
  query.set_reaches_majority(2 * reached_voters.size() > configuration.voters.size());
  std::erase(reached_voters, HostId(query.host()));
  query.set_other_voter_count(reached_voters.size());
  return query;
}

std::optional<Status> check_voter_change(const SilencePoll& poll, const Configuration& next,
                                         const ClusterState& state, const RaftNode& raft,
                                         MonotonicTime now) {
  const std::size_t majority_size = next.voters.size() / 2 + 1;
  bool is_decided = true;
  for (const HostId voter : next.voters) {
    const auto answer = poll.get_answers().find(voter);
    if (answer == poll.get_answers().end()) {
      is_decided &= raft.get_last_follower_contact(voter) < now - raft.get_election_timeout();
    } else if (answer->second.reaches_majority() &&
               answer->second.other_voter_count() < majority_size) {
      // A refusal waits for the end of the poll, because a voter may have started just now.
      if (!poll.has_timed_out()) {
        return std::nullopt;
      }
      return make_error(ErrorCode::kConflict,
                        "cannot change the configuration: {} voters need a majority of {}, but "
                        "host {} reaches only {} of them directly, and would lose its lease; start "
                        "the missing hosts first, and repair the network",
                        next.voters.size(), majority_size, state.find_host(voter)->get_name(),
                        answer->second.other_voter_count());
    }
  }
  return is_decided || poll.has_timed_out() ? std::optional(Status()) : std::nullopt;
}

}  // namespace qfence

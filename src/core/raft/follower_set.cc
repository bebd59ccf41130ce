#include "core/raft/follower_set.h"

#include <limits>

namespace qfence {
namespace {

// An index or a round that one voter has reached.
struct VoterProgress {
  std::uint64_t value = 0;
  DiskStatus disk;
};

// The highest value that a set of voters which satisfies `is_quorum` has reached, or 0.
template <typename Predicate>
std::uint64_t find_quorum_value(std::vector<VoterProgress> voters, QuorumCounter counter,
                                Predicate is_quorum) {
  std::ranges::sort(voters, std::greater(), &VoterProgress::value);
  for (const VoterProgress& voter : voters) {
    counter.add_voter(voter.disk);
    if (is_quorum(counter)) {
      return voter.value;
    }
  }
  return 0;
}

std::vector<HostId> list_changed_voters(const Configuration& before, const Configuration& after) {
  std::vector<HostId> changed_voters;
  std::ranges::set_symmetric_difference(before.voters, after.voters,
                                        std::back_inserter(changed_voters));
  return changed_voters;
}

}  // namespace

FollowerSet::FollowerSet(RaftContext& context, bool is_cold_start)
    : context_(context),
      cold_start_end_time_(is_cold_start ? context.now + context.get_election_timeout()
                                         : MonotonicTime::min()) {
  change_configuration(context.get_configuration());
}

Status FollowerSet::validate_configuration(const Configuration& configuration) const {
  const Configuration& current = context_.get_configuration();
  const std::size_t changed_count = list_changed_voters(current, configuration).size();
  if (changed_count > 1 || configuration.has_voter(HostId()) ||
      std::ranges::adjacent_find(configuration.voters) != configuration.voters.end()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot change {} voters: add or remove one distinct voter at a time",
                      changed_count);
  }
  if (!configuration.has_voter(context_.options.self)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot remove voter {}: it is the leader; transfer leadership first",
                      context_.options.self);
  }
  if (const std::vector<HostId> outdated = list_outdated_voters(configuration.feature_version, 1);
      !outdated.empty()) {
    return make_error(ErrorCode::kConflict,
                      "voter {} has not reported support for feature_version={}", outdated.front(),
                      configuration.feature_version);
  }
  // A voter can use no quorum of a configuration that it lacks. After a cold upgrade, it has
  // no lease to lose, and a refusal would stop every other entry.
  for (const auto& [follower, replicator] : replicators_) {
    if (configuration.has_voter(follower) && replicator.is_stalled() &&
        !context_.is_cold_upgrade()) {
      return make_error(
          ErrorCode::kConflict,
          "cannot change the configuration: voter {} answers, but has received no entry for {} ms, "
          "and would be cut off; check its MTU and peer TCP port, or shut it down",
          follower, to_milliseconds(replicator.get_stall_duration()));
    }
  }
  QuorumCounter counter(configuration.voters.size());
  for (const HostId voter : configuration.voters) {
    const auto found = replicators_.find(voter);
    const bool has_disk_fault =
        found != replicators_.end() ? found->second.has_disk_fault() : context_.has_disk_fault;
    if (current.voters.size() == 1 || (get_responsive_trust(voter) == DiskTrust::kVerified &&
                                       (changed_count == 0 || !has_disk_fault))) {
      counter.add_voter({DiskTrust::kVerified});
    }
  }
  if (!counter.has_majority()) {
    return make_error(ErrorCode::kConflict,
                      "cannot change the configuration: {} voters need a majority of {}, but only "
                      "{} are reachable and recovered, with a working disk; start the missing "
                      "hosts first, and repair failing disks",
                      configuration.voters.size(), counter.get_majority_size(),
                      counter.get_usable_count());
  }
  // The removed voter never learns of its removal. In a cold start, it counts toward the current
  // configuration, so a majority of that must store the change without it.
  const std::size_t informed_count = std::ranges::count_if(
      configuration.voters, [&](HostId voter) { return find_responsive_disk(voter).has_value(); });
  if (configuration.voters.size() < current.voters.size() && current.voters.size() > 2 &&
      2 * informed_count <= current.voters.size()) {
    return make_error(ErrorCode::kConflict,
                      "cannot change the configuration: a majority of the {} voters must store the "
                      "removal, but only {} others are reachable; start or remove an unreachable "
                      "host first",
                      current.voters.size(), informed_count);
  }
  return {};
}

void FollowerSet::change_configuration(const Configuration& configuration) {
  const std::size_t voter_count = configuration.voters.size();
  joining_voter_ = voter_count > context_.get_voters().size() && voter_count % 2 == 0
                       ? list_changed_voters(context_.get_configuration(), configuration).front()
                       : HostId();
  std::erase_if(replicators_,
                [&](const auto& element) { return !configuration.has_voter(element.first); });
  for (const HostId voter : configuration.voters) {
    if (voter != context_.options.self) {
      replicators_.try_emplace(voter, context_, voter);
    }
  }
}

void FollowerSet::clear_joining_voter_if_recovered(HostId follower) {
  if (follower == joining_voter_ && get_responsive_trust(follower) == DiskTrust::kVerified) {
    joining_voter_ = {};
  }
}

DiskTrust FollowerSet::get_responsive_trust(HostId voter) const {
  if (const auto found = replicators_.find(voter);
      found != replicators_.end() && !found->second.has_recent_contact()) {
    return DiskTrust::kIncomplete;
  }
  return find_responsive_disk(voter).value_or(DiskStatus()).trust;
}

// The delay lets a voter that knows a higher term depose this leader before it commits on disks
// that may have forgotten that term.
DiskStatus FollowerSet::get_commit_status(const Replicator& replicator) const {
  const DiskStatus disk = replicator.get_acknowledging_disk_status();
  const MonotonicTime contact_time = replicator.get_boot_contact_time();
  const bool is_delayed = disk.trust == DiskTrust::kUnverified &&
                          contact_time >= cold_start_end_time_ &&
                          context_.now < contact_time + context_.get_cold_start_delay();
  return is_delayed ? DiskStatus() : disk;
}

LogIndex FollowerSet::find_quorum_index() const {
  return std::max(find_quorum_index(HostId()),
                  joining_voter_.is_set() ? find_quorum_index(joining_voter_) : LogIndex());
}

LogIndex FollowerSet::find_quorum_index(HostId joining_voter) const {
  const LogIndex commit_index = context_.log.get_commit_index();
  std::vector<VoterProgress> voters;
  voters.reserve(replicators_.size() + 2);
  voters.push_back({context_.log.get_durable_index().get_value(), context_.get_disk_status()});
  for (const auto& [follower, replicator] : replicators_) {
    const LogIndex index =
        std::max(replicator.get_durable_index(),
                 follower == joining_voter ? context_.log.get_latest_configuration().position.index
                                           : LogIndex());
    if (index > commit_index) {
      voters.push_back({index.get_value(), follower == joining_voter
                                               ? DiskStatus{DiskTrust::kVerified}
                                               : get_commit_status(replicator)});
    }
  }
  const auto is_quorum =
      joining_voter.is_set() ? &QuorumCounter::has_majority : &QuorumCounter::has_any_quorum;
  return std::max(commit_index,
                  LogIndex(find_quorum_value(std::move(voters), context_.make_quorum_counter(),
                                             std::mem_fn(is_quorum))));
}

std::uint64_t FollowerSet::find_confirmed_round() const {
  std::vector<VoterProgress> voters{
      {std::numeric_limits<std::uint64_t>::max(), context_.get_disk_status()}};
  for (const auto& [follower, replicator] : replicators_) {
    voters.push_back({replicator.get_answered_round(), follower == joining_voter_
                                                           ? DiskStatus{DiskTrust::kVerified}
                                                           : replicator.get_disk_status()});
  }
  return find_quorum_value(std::move(voters), context_.make_quorum_counter(),
                           std::mem_fn(&QuorumCounter::has_majority));
}

std::size_t FollowerSet::count_missing_responses(
    const std::function<bool(const Replicator&)>& predicate) const {
  const std::size_t required_count =
      context_.make_quorum_counter().get_majority_size() - (joining_voter_.is_set() ? 2 : 1);
  const std::size_t present_count = std::ranges::count_if(
      replicators_, [&](const auto& element) { return predicate(element.second); });
  return required_count > present_count ? required_count - present_count : 1;
}

QuorumCounter FollowerSet::count_responsive_voters(QuorumCounter counter) const {
  counter.add_voter(context_.get_disk_status());
  for (const auto& [follower, replicator] : replicators_) {
    if (replicator.has_responded() && replicator.is_responsive()) {
      const DiskStatus disk = replicator.get_acknowledging_disk_status();
      follower == joining_voter_ ? counter.add_joining_voter(disk) : counter.add_voter(disk);
    }
  }
  return counter;
}

DiskFaults FollowerSet::count_disk_faults(std::size_t max_listed_count) const {
  DiskFaults faults;
  const auto add_fault = [&](HostId voter) {
    if (faults.count++ < max_listed_count) {
      faults.first_voters.push_back(voter);
    }
  };
  if (context_.has_disk_fault) {
    add_fault(context_.options.self);
  }
  for (const auto& [follower, replicator] : replicators_) {
    if (replicator.has_disk_fault() && replicator.is_responsive()) {
      add_fault(follower);
    }
  }
  return faults;
}

std::optional<DiskStatus> FollowerSet::find_responsive_disk(HostId voter) const {
  if (voter == context_.options.self) {
    return context_.get_disk_status();
  }
  const auto found = replicators_.find(voter);
  if (found == replicators_.end() || !found->second.has_responded() ||
      !found->second.is_responsive()) {
    return std::nullopt;
  }
  return found->second.get_disk_status();
}

bool FollowerSet::is_replication_stalled(Duration timeout) const {
  std::size_t responsive_count = 0;
  std::size_t stalled_count = 0;
  for (const auto& [follower, replicator] : replicators_) {
    if (replicator.is_responsive()) {
      ++responsive_count;
      stalled_count += replicator.get_stall_duration() > timeout ? 1 : 0;
    }
  }
  return stalled_count > 0 &&
         (stalled_count == responsive_count || 2 * stalled_count > context_.get_voters().size());
}

std::vector<HostId> FollowerSet::list_outdated_voters(std::uint32_t feature_version,
                                                      std::size_t max_count) const {
  std::vector<HostId> voters;
  if (feature_version <= context_.get_configuration().feature_version ||
      context_.is_cold_upgrade()) {
    return voters;
  }
  for (const auto& [follower, replicator] : replicators_) {
    if (replicator.get_supported_feature_version() < feature_version && voters.size() < max_count) {
      voters.push_back(follower);
    }
  }
  return voters;
}

HostId FollowerSet::select_successor(const std::vector<HostId>& targets) const {
  HostId successor;
  for (const HostId target : targets.empty() ? context_.get_voters() : targets) {
    if (target != context_.options.self && get_responsive_trust(target) == DiskTrust::kVerified &&
        (!successor.is_set() || replicators_.at(target).get_durable_index() >
                                    replicators_.at(successor).get_durable_index())) {
      successor = target;
    }
  }
  return successor;
}

}  // namespace qfence

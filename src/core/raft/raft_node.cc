#include "core/raft/raft_node.h"

#include <utility>

#include "base/check.h"
#include "core/raft/raft_codec.h"
#include "core/raft/role_coordinator.h"

namespace qfence {
namespace {

// Wakeups lie in the future, and are finite so that callers can convert them between clocks.
constexpr Duration kMinWakeupDelay = 50us;
constexpr Duration kMaxWakeupDelay = 1h;
constexpr Duration kSlowWriteTime = 200ms;
constexpr Duration kMaxGroupCommitDelay = 250ms;

// A commit causes further entries within a few round trips. They would just miss a write that began
// at once, and so wait for two. Only on a slow disk is that worth a delay.
Duration get_group_commit_delay(Duration write_time) {
  return write_time < kSlowWriteTime ? 0s : std::min(write_time / 8, kMaxGroupCommitDelay);
}

WriteBatch make_write_batch(RaftContext& context) {
  HardState& hard_state = context.hard_state;
  const HardState& durable = context.durable_hard_state;
  QFENCE_CHECK(hard_state.term > durable.term ||
                   (hard_state.term == durable.term &&
                    (!durable.vote.is_set() || hard_state.vote == durable.vote)),
               "term={} and vote={} must not replace the stored term={} and vote={}",
               hard_state.term, hard_state.vote, durable.term, durable.vote);
  hard_state.commit_index = context.log.get_commit_index();
  ++hard_state.write_sequence;
  const LogPosition last_position = context.log.get_last_position();
  WriteBatch batch{.sequence = hard_state.write_sequence,
                   .hard_state = hard_state,
                   .mark = {hard_state.boot_id, hard_state.term, hard_state.vote,
                            last_position.term, last_position.index, hard_state.write_sequence}};
  context.log.fill_write_batch(batch);
  return batch;
}

// See spec/feature_version.pml. A voter with an empty disk cannot know the cluster's version.
bool is_from_unsupported_peer(const RaftContext& context, const raft_pb::Message& message) {
  if (message.supported_feature_version() >= context.options.supported_feature_version) {
    return false;
  }
  const std::optional<std::uint32_t> leader_version = get_required_feature_version(message);
  return context.is_obsolete(message.supported_feature_version()) ||
         (leader_version ? context.is_obsolete(*leader_version)
                         : context.is_cold_upgrade() && context.log.get_last_index().is_set());
}

tl::unexpected<Error> make_not_leader_error(HostId self) {
  return make_error(ErrorCode::kNoQuorum, "voter {} is not a leader with a quorum; retry", self);
}

}  // namespace

struct RaftNode::Components {
  explicit Components(RaftContext initial_context) : context(std::move(initial_context)) {}

  bool is_write_due() const {
    // The cold-start quorum depends on whether the latest configuration is known to be committed.
    const LogIndex configuration_index =
        context.log.get_configuration_at(context.log.get_commit_index()).position.index;
    return !outstanding_hard_state && (context.hard_state != context.durable_hard_state ||
                                       context.hard_state.commit_index < configuration_index ||
                                       context.log.has_unwritten_changes());
  }

  RaftContext context;
  ReadRequester reads{context};
  RoleCoordinator roles{context, reads};
  bool has_skipped_recovery = context.get_trust() == DiskTrust::kVerified;
  std::optional<HardState> outstanding_hard_state;  // Of the batch that is being written.
  MonotonicTime write_start_time;
  MonotonicTime earliest_write_time = MonotonicTime::min();
};

RaftNode::RaftNode(const RaftOptions& options, const StoredState& stored,
                   const std::optional<LastPersistedRaftState>& mark, MonotonicTime now)
    : components_(std::make_unique<Components>(RaftContext(options, stored, mark, now))) {}

RaftNode::~RaftNode() = default;

void RaftNode::handle_message(HostId from, const raft_pb::Message& message, MonotonicTime now) {
  RaftContext& context = components_->context;
  context.now = now;
  if (!from.is_set() || from == context.options.self ||
      !is_well_formed(message, context.options.supported_feature_version)) {
    return;
  }
  if (is_from_unsupported_peer(context, message)) {
    context.ignored_peers.insert(from);
  } else {
    context.ignored_peers.erase(from);
    components_->roles.handle_message(from, message);
  }
}

void RaftNode::handle_persisted(std::uint64_t sequence, MonotonicTime now) {
  RaftContext& context = components_->context;
  context.now = now;
  std::optional<HardState>& outstanding = components_->outstanding_hard_state;
  if (!outstanding || outstanding->write_sequence != sequence) {
    return;
  }
  context.durable_hard_state = *std::exchange(outstanding, std::nullopt);
  context.log.mark_batch_durable();
  components_->earliest_write_time =
      now + get_group_commit_delay(now - components_->write_start_time);
  if (std::optional<Leader>& leader = components_->roles.get_leader_role()) {
    leader->handle_persisted();
  }
}

RaftOutput RaftNode::take_output(MonotonicTime now) {
  RaftContext& context = components_->context;
  context.now = now;
  components_->roles.run_timers();
  RaftOutput output{.messages = std::exchange(context.outbox, {}),
                    .reads = components_->reads.take_results()};
  if (components_->is_write_due() && now >= components_->earliest_write_time) {
    output.write = make_write_batch(context);
    components_->write_start_time = now;
    components_->outstanding_hard_state = context.hard_state;
  }
  context.log.deliver_committed(output);
  if (now >= context.snapshot_release_time) {
    context.log.release_snapshot(context.options.max_retained_snapshot_bytes);
  }
  return output;
}

MonotonicTime RaftNode::get_next_wakeup() const {
  const MonotonicTime now = components_->context.now;
  const MonotonicTime write_time =
      components_->is_write_due() ? components_->earliest_write_time : MonotonicTime::max();
  return std::clamp(std::min(components_->roles.get_next_wakeup(), write_time),
                    now + kMinWakeupDelay, now + kMaxWakeupDelay);
}

Result<LogIndex> RaftNode::propose(std::string payload, MonotonicTime now) {
  components_->context.now = now;
  if (!can_propose()) {
    return make_not_leader_error(components_->context.options.self);
  }
  return components_->roles.get_leader_role()->append_entry(std::move(payload));
}

Result<LogIndex> RaftNode::propose_configuration(Configuration configuration, std::string payload,
                                                 MonotonicTime now) {
  RaftContext& context = components_->context;
  context.now = now;
  if (!is_active_leader() || context.is_obsolete(configuration.feature_version)) {
    return make_not_leader_error(context.options.self);
  }
  if (!can_change_configuration()) {
    return make_error(ErrorCode::kConflict,
                      "cannot change the configuration: an election or an earlier change is not "
                      "committed yet; retry");
  }
  return components_->roles.get_leader_role()->append_configuration(std::move(configuration),
                                                                    std::move(payload));
}

void RaftNode::postpone_commits(MonotonicTime time) {
  if (std::optional<Leader>& leader = components_->roles.get_leader_role()) {
    leader->postpone_commits(time);
  }
}

void RaftNode::expedite_commit(HostId follower, LogIndex index) {
  if (std::optional<Leader>& leader = components_->roles.get_leader_role()) {
    leader->expedite_commit(follower, index);
  }
}

void RaftNode::request_read(RequestId id, MonotonicTime now) {
  components_->context.now = now;
  components_->reads.add_read(id);
}

void RaftNode::cancel_read(RequestId id) { components_->reads.cancel_read(id); }

Status RaftNode::transfer_leadership(const std::vector<HostId>& targets, MonotonicTime now) {
  components_->context.now = now;
  if (!is_leader()) {
    return make_not_leader_error(components_->context.options.self);
  }
  return components_->roles.get_leader_role()->start_transfer(targets);
}

void RaftNode::compact_log(LogIndex index, std::string payload) {
  RaftContext& context = components_->context;
  context.log.compact_through(index, std::move(payload), context.options.retained_entry_count);
}

bool RaftNode::needs_snapshot() const {
  const RaftContext& context = components_->context;
  return context.now < context.snapshot_release_time && !context.log.get_snapshot() &&
         components_->roles.get_leader_role();
}

Status RaftNode::accept_bare_majority(MonotonicTime now) {
  components_->context.now = now;
  if (get_leader().is_set()) {
    return make_error(ErrorCode::kConflict,
                      "cannot accept a bare majority: the cluster has a leader and a quorum");
  }
  if (components_->context.get_trust() == DiskTrust::kIncomplete) {
    return make_error(ErrorCode::kConflict,
                      "cannot accept a bare majority on a host whose state directory is empty, "
                      "corrupt or stale; send the request to another host");
  }
  components_->roles.accept_bare_majority();
  return {};
}

void RaftNode::begin_shutdown(MonotonicTime now) {
  components_->context.now = now;
  components_->roles.begin_shutdown();
}

bool RaftNode::is_shutdown_complete() const {
  return components_->context.now >= components_->roles.get_shutdown_end_time();
}

void RaftNode::set_disk_fault(bool has_fault) { components_->context.has_disk_fault = has_fault; }

void RaftNode::set_expected_stall(Duration duration) {
  components_->context.expected_stall = duration;
}

bool RaftNode::is_leader() const { return get_leader() == components_->context.options.self; }

bool RaftNode::is_active_leader() const {
  return is_leader() && !components_->roles.get_leader_role()->is_transferring();
}

bool RaftNode::can_propose() const {
  return is_active_leader() && !components_->context.is_cold_upgrade();
}

bool RaftNode::can_change_configuration() const {
  return is_active_leader() && components_->roles.get_leader_role()->has_committed_in_term() &&
         get_latest_configuration().position.index <= get_commit_index();
}

bool RaftNode::is_replication_undecided_since(MonotonicTime time) const {
  const std::optional<Leader>& leader = components_->roles.get_leader_role();
  return leader &&
         std::ranges::any_of(leader->get_followers().get_replicators(), [&](const auto& element) {
           return element.second.lacks_progress_since(time) && !element.second.is_stalled();
         });
}

bool RaftNode::can_raise_feature_version() const {
  const RaftContext& context = components_->context;
  return context.get_configuration().feature_version < context.options.supported_feature_version &&
         can_change_configuration() && context.outdated_voters.empty();
}

HostId RaftNode::get_leader() const { return components_->roles.get_leader(); }

HostId RaftNode::get_last_known_leader() const { return components_->context.last_leader; }

std::optional<MonotonicTime> RaftNode::get_last_follower_contact(HostId follower) const {
  if (const std::optional<Leader>& leader = components_->roles.get_leader_role()) {
    const auto& replicators = leader->get_followers().get_replicators();
    const auto found = replicators.find(follower);
    if (found != replicators.end() && found->second.has_responded()) {
      return found->second.get_contact_time();
    }
  }
  return std::nullopt;
}

Term RaftNode::get_term() const { return components_->context.hard_state.term; }

bool RaftNode::is_term_durable() const {
  return components_->context.durable_hard_state.term == get_term();
}

bool RaftNode::is_recovering() const {
  return components_->context.get_trust() != DiskTrust::kVerified;
}

bool RaftNode::has_skipped_recovery() const { return components_->has_skipped_recovery; }

Duration RaftNode::get_round_trip() const {
  return components_->context.round_trips.get_estimate();
}

Duration RaftNode::get_heartbeat_interval() const {
  return components_->context.get_heartbeat_interval();
}

Duration RaftNode::get_election_timeout() const {
  return components_->context.get_election_timeout();
}

RaftStatus RaftNode::get_status() const {
  const RaftContext& context = components_->context;
  const Candidate& candidate = components_->roles.get_candidate();
  RaftStatus status{.role = candidate.has_ballot() ? RaftRole::kCandidate : RaftRole::kFollower,
                    .term = get_term(),
                    .leader = get_leader(),
                    .trust = context.get_trust(),
                    .is_recovering = is_recovering(),
                    .accepts_bare_majority = context.accepts_bare_majority(),
                    .last_index = get_last_index(),
                    .commit_index = get_commit_index(),
                    .durable_index = get_durable_index(),
                    .snapshot_index = get_snapshot_index(),
                    .cold_start = candidate.get_cold_start_status(),
                    .outdated_voters = context.outdated_voters,
                    .disk_faults = context.disk_faults};
  std::ranges::copy_if(
      context.ignored_peers, std::back_inserter(status.ignored_voters), [&](HostId peer) {
        return context.get_voters().empty() || context.get_configuration().has_voter(peer);
      });
  if (is_leader()) {
    status.role = RaftRole::kLeader;
  } else if (const std::optional<Leader>& leader = components_->roles.get_leader_role()) {
    status.cold_start = diagnose_cold_start(
        context.get_voters(), context.make_quorum_counter(),
        [&](HostId voter) { return leader->get_followers().find_responsive_disk(voter); });
  }
  return status;
}

const ConfigurationRecord& RaftNode::get_latest_configuration() const {
  return components_->context.log.get_latest_configuration();
}

const ConfigurationRecord& RaftNode::get_committed_configuration() const {
  return components_->context.log.get_configuration_at(get_commit_index());
}

LogIndex RaftNode::get_snapshot_index() const {
  return components_->context.log.get_snapshot_index();
}

LogIndex RaftNode::get_commit_index() const { return components_->context.log.get_commit_index(); }

LogIndex RaftNode::get_durable_index() const {
  return components_->context.log.get_durable_index();
}

LogIndex RaftNode::get_last_index() const { return components_->context.log.get_last_index(); }

const LogEntry& RaftNode::get_entry(LogIndex index) const {
  return *components_->context.log.get_entry(index);
}

}  // namespace qfence

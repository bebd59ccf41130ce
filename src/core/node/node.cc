#include "core/node/node.h"

#include <algorithm>
#include <functional>
#include <utility>

#include "base/instrumentation.h"
#include "core/leader/voter_change.h"
#include "core/log/feature_gate.h"
#include "core/raft/raft_codec.h"
#include "core/routing/entry_check.h"

namespace qfence {
namespace {

// The read with which a daemon learns, once, that its state is up to date.
constexpr RequestId kSynchronizationRead{UINT64_MAX};
constexpr std::size_t kTypicalEntryBytes = 100;
constexpr Duration kJoinLifetime = 3s;

}  // namespace

Node::Node(const NodeOptions& options, const StoredState& stored,
           const std::optional<LastPersistedRaftState>& mark, MonotonicTime now)
    : options_(options),
      raft_({.self = options.self,
             .random_seed = options.random_seed,
             .supported_feature_version = options.supported_feature_version,
             .retained_entry_count = options.snapshot_entry_count,
             .max_retained_snapshot_bytes = options.snapshot_entry_count * kTypicalEntryBytes,
             .pacing = options.pacing,
             .has_never_run =
                 [this](HostId voter) {
                   const Host* host = get_state().find_host(voter);
                   return host != nullptr && host->state == HostState::kNew;
                 },
             .admit_entry = std::bind_front(&CommitPacer::admit_entry, &commit_pacer_),
             .admit_snapshot = std::bind_front(&SnapshotManager::admit_snapshot, &snapshots_)},
            stored, mark, now),
      router_(options.self, raft_, options.random_seed),
      rack_router_(options.self, raft_, options.rack_relays, router_),
      requests_(options.random_seed | 1, raft_, clock_),
      agent_(options.self, options.shard_count),
      view_builder_(options.self, raft_),
      leadership_transfer_(options.self, raft_),
      leader_time_(now) {
  raft_.request_read(kSynchronizationRead, now);
}

Node::~Node() = default;

void Node::handle_message(HostId from, std::string_view bytes, MonotonicTime now) {
  for (auto& [origin, envelope] : rack_router_.receive_message(from, bytes, now)) {
    handle_envelope(origin, envelope, now);
  }
}

void Node::handle_envelope(HostId origin, node_pb::Envelope& envelope, MonotonicTime now) {
  if (envelope.has_leader_time()) {
    clock_.observe_time(Term(envelope.leader_time().term()),
                        envelope.leader_time().cluster_time_ms(), now);
    if (Term(envelope.leader_time().term()) >= raft_.get_term() &&
        !envelope.raft().has_vote_response()) {
      record_stall_notice(envelope.leader_time().expects_stall(), now);
      if (expects_response(envelope.raft())) {
        last_leader_request_ = {Term(envelope.leader_time().term()), now};
      }
    }
  }
  if (envelope.raft().has_append_response() && controller_) {
    controller_->get_progress_monitor().handle_agent_run_id(origin, envelope.agent_run_id());
    controller_->get_launch_monitor().handle_status(origin,
                                                    decode_launch_status(envelope.launch_status()));
  }
  if (envelope.raft().has_vote_response()) {
    election_pacer_.handle_vote_response(origin, envelope.raft(), now);
  } else if (envelope.has_raft()) {
    raft_.handle_message(origin, envelope.raft(), now);
  } else if (envelope.has_refusal()) {
    requests_.handle_refusal(envelope.refusal());
  } else if (envelope.has_proposal() && controller_) {
    controller_->handle_proposal(origin, std::move(*envelope.mutable_proposal()),
                                 clock_.get_time_ms(now));
  } else if (envelope.has_silence_query()) {
    const node_pb::SilenceQuery& query = envelope.silence_query();
    if (auto answer =
            query.is_for_voter_change()
                ? answer_voter_change_query(query, raft_.get_latest_configuration().configuration,
                                            *report_, router_)
                : answer_silence_query(query, *report_, now)) {
      node_pb::Envelope response;
      *response.mutable_silence_answer() = std::move(*answer);
      send_envelope(origin, std::move(response), now);
    }
  } else if (envelope.has_silence_answer() && controller_) {
    controller_->get_request_queue().handle_silence_answer(origin, envelope.silence_answer());
  } else if (envelope.has_slot_request()) {
    slot_executor_.handle_request(origin, envelope.slot_request(), get_state());
  } else if (envelope.has_slot_reply() && controller_) {
    controller_->get_slot_marker().handle_reply(envelope.slot_reply(), now);
  } else if (envelope.has_boot_report() && controller_) {
    boot_monitor_->handle_report(origin, envelope.boot_report(), now);
  } else if (envelope.has_boot_decision() &&
             Term(envelope.boot_decision().term()) == raft_.get_term()) {
    agent_.handle_boot_decision(envelope.boot_decision(), now);
  } else if (envelope.has_withdrawal_request() &&
             Term(envelope.withdrawal_request().term()) == raft_.get_term()) {
    for (const auto& start : envelope.withdrawal_request().starts()) {
      agent_.request_withdrawal(VmId(start.vm()), Epoch(start.epoch()),
                                start.ends_stalled_launch());
    }
  }
}

void Node::send_envelope(HostId to, node_pb::Envelope envelope, MonotonicTime now) {
  if (to == options_.self) {
    handle_envelope(to, envelope, now);
  } else {
    rack_router_.send_envelope(to, std::move(envelope), now);
  }
}

// The notice of a leader that has failed also covers the election, and the successor's own stall.
void Node::record_stall_notice(bool expects_stall, MonotonicTime now) {
  stall_notice_expiry_ = expects_stall ? now + 3 * kExpectedStall : now;
}

// A follower waits for as long as its leader's lease thread shows that the daemon lives. A leader
// that has just been elected can stall before it sends anything.
Duration Node::get_expected_stall(MonotonicTime now) const {
  if (now >= stall_notice_expiry_) {
    return 0s;
  }
  const auto& [term, request_time] = last_leader_request_;
  if (term != raft_.get_term()) {
    return kExpectedStall;
  }
  const StallHeartbeat& heartbeat = report_->stall_heartbeat;
  return heartbeat.leader == raft_.get_last_known_leader()
             ? std::clamp<Duration>(heartbeat.receive_time - request_time, 0s, kExpectedStall)
             : 0s;
}

NodeOutput Node::take_output(MonotonicTime now, std::int64_t wall_time_ms) {
  NodeOutput output;
  raft_.set_expected_stall(get_expected_stall(now));
  election_pacer_.release_responses(now);
  process_raft_output(now, output);
  run_agent(now, output);
  const VoterCounts voters{report_->reached_voter_count, report_->needed_voter_count,
                           report_->voter_count};
  for (node_pb::Proposal& proposal :
       requests_.take_proposals(get_state(), applier_.get_position(), voters, now)) {
    send_proposal(std::move(proposal), now);
  }
  send_slot_replies(now);
  if (controller_) {
    run_controller({now, clock_.get_time_ms(now), wall_time_ms});
    output.admission_check = controller_->get_request_queue().take_admission_check();
  }
  if (snapshots_.compact_log_if_due(raft_) || controller_) {
    process_raft_output(now, output);
  }

  std::ranges::move(slot_executor_.take_storage_requests(),
                    std::back_inserter(output.storage_requests));
  update_shutdown(voters.has_majority(), now);
  router_.update_routes(voters.has_majority(), now);
  output.outcomes = requests_.take_outcomes(applier_.get_position(), voters, now);
  view_builder_.set_sends_stall_heartbeats(
      controller_ && controller_->get_request_queue().get_stall_notice().is_active());
  view_builder_.set_probed_hosts(agent_.list_migration_targets());
  output.lease_view = view_builder_.take_view(get_state(), agent_.get_watchdog_status());
  output.messages = rack_router_.take_messages(now);
  output.tasks = tasks_.take_tasks();
  return output;
}

void Node::process_raft_output(MonotonicTime now, NodeOutput& output) {
  RaftOutput raft_output = raft_.take_output(now);
  if (raft_output.write) {
    output.write = std::move(raft_output.write);
  }
  if (raft_output.snapshot) {
    install_snapshot(raft_output.snapshot, now, output);
  }
  EventList events = applier_.apply_entries(
      raft_output.committed_entries,
      [&](const auto&... applied) { handle_applied_entry(applied..., now, output); },
      [this](const cluster_pb::Entry& entry) { return requests_.is_observed(entry); });
  commit_pacer_.finish_step();
  append_events(std::move(events), output.events);
  for (const ReadResult& result : raft_output.reads) {
    if (result.id == kSynchronizationRead) {
      synchronization_index_ = result.index;
    }
    requests_.handle_read_result(result);
  }
  update_leadership(now, output);
  for (RaftMessage& message : raft_output.messages) {
    node_pb::Envelope envelope;
    if (controller_) {
      envelope.mutable_leader_time()->set_term(controller_->get_term().get_value());
      envelope.mutable_leader_time()->set_cluster_time_ms(clock_.get_time_ms(now));
      const bool expects_stall = controller_->get_request_queue().get_stall_notice().is_active();
      envelope.mutable_leader_time()->set_expects_stall(expects_stall);
      record_stall_notice(expects_stall, now);
    } else if (message.message.has_append_response()) {
      envelope.set_agent_run_id(agent_run_id_);
      *envelope.mutable_launch_status() = encode_launch_status(agent_.get_launch_status(now));
    } else if (message.message.has_vote_response()) {
      // The candidate may have restarted since it last heard a leader.
      envelope.mutable_leader_time()->set_term(clock_.get_term().get_value());
      envelope.mutable_leader_time()->set_cluster_time_ms(clock_.get_time_ms(now));
    }
    rack_router_.send_raft_message(std::move(message), std::move(envelope), now);
  }
}

void Node::install_snapshot(const SnapshotPointer& snapshot, MonotonicTime now,
                            NodeOutput& output) {
  snapshots_.install_snapshot(snapshot);
  // kFoundingTerm has no leader, so the wait of a restored cluster begins once hosts can join.
  if (const Term term = applier_.get_position().term; term != kFoundingTerm) {
    clock_.observe_time(term, get_state().get_cluster_time_ms(), now);
  }
  requests_.handle_installed_snapshot();
  output.events = {};
  output.snapshot_revision = applier_.get_position().index;
  agent_.handle_leader_change();
  view_builder_.handle_host_change();
  output.has_state_changed = true;
  output.have_credentials_changed = true;
}

void Node::handle_applied_entry(const LogEntry& log_entry, const cluster_pb::Entry& entry,
                                const ApplyResult& result, const AppliedChangePointer& change,
                                MonotonicTime now, NodeOutput& output) {
  snapshots_.handle_applied_entry(entry, result);
  clock_.observe_time(log_entry.term, get_state().get_cluster_time_ms(), now);
  requests_.handle_applied_entry(entry, result, change);
  agent_.handle_applied_entry(get_state(), result);
  if (!result.changed_hosts.empty() || result.has_membership_changed ||
      result.have_settings_changed) {
    view_builder_.handle_host_change();
  }
  if (controller_ && result.has_membership_changed) {
    rack_router_.group_followers(get_state(), now);
  }
  output.has_state_changed = true;
  output.have_credentials_changed |= result.have_credentials_changed;
}

void Node::update_leadership(MonotonicTime now, NodeOutput& output) {
  output.are_events_from_leader |= controller_ || raft_.is_leader();
  if (controller_ && controller_->get_term() != raft_.get_term()) {
    controller_.reset();
    rack_router_.end_leadership();
  }
  if (!controller_ && raft_.is_leader()) {
    controller_.emplace(options_.self, raft_, tasks_, applier_, now);
    boot_monitor_.emplace(raft_.get_term(), now);
    clock_.start_term(raft_.get_term(), find_inherited_term(),
                      controller_->get_log().get_initial_time_ms(), now);
    rack_router_.group_followers(get_state(), now);
    if (now < stall_notice_expiry_) {
      controller_->get_request_queue().get_stall_notice().cover_appended_entries(now);
    }
    output.elected_term = raft_.get_term();
  }
  const std::pair leadership{raft_.get_term(), raft_.get_leader()};
  if (std::exchange(leadership_, leadership) != leadership) {
    agent_.handle_leader_change();
  }
}

Term Node::find_inherited_term() const {
  for (LogIndex index = raft_.get_last_index(); index > applier_.get_position().index;
       index = LogIndex(index.get_value() - 1)) {
    if (const Term term = raft_.get_entry(index).term; term != raft_.get_term()) {
      return term;
    }
  }
  return applier_.get_position().term;
}

// A frozen host's agent probes nothing, and a thaw does not wait for its next probe.
void Node::guard_frozen_guests(MonotonicTime now, NodeOutput& output) {
  if (agent_.get_watchdog_status().phase != WatchdogPhase::kFrozen) {
    claim_guard_ = {};  // Its storage helpers are the agent's.
    return;
  }
  HostAgentOutput guard_output =
      claim_guard_.take_output([this] { return std::make_shared<const ClusterState>(get_state()); },
                               options_.self, agent_.get_watchdog_status(), now);
  std::ranges::move(guard_output.instance_commands, std::back_inserter(output.instance_commands));
  std::ranges::move(guard_output.storage_requests, std::back_inserter(output.storage_requests));
}

void Node::run_agent(MonotonicTime now, NodeOutput& output) {
  if (!can_run_agent()) {
    if (!has_run_agent_) {
      // No daemon may have probed since the freeze, and the first renewal thaws the guests.
      if (agent_.get_watchdog_status().phase == WatchdogPhase::kFrozen) {
        claim_guard_.expedite_first_probe(now);
      }
      HostAgentOutput guard_output =
          claim_guard_.take_output([this] { return compute_uncommitted_state().state; },
                                   options_.self, agent_.get_watchdog_status(), now);
      output.instance_commands = std::move(guard_output.instance_commands);
      output.storage_requests = std::move(guard_output.storage_requests);
    }
    return;
  }
  if (!std::exchange(has_run_agent_, true)) {
    output.storage_requests = claim_guard_.end_probes();
  }
  HostAgentOutput agent_output =
      agent_.take_output(get_state(), raft_.get_leader(), raft_.get_round_trip(), now);
  output.watchdog_policy = std::move(agent_output.watchdog_policy);
  output.instance_commands = std::move(agent_output.instance_commands);
  std::ranges::move(agent_output.storage_requests, std::back_inserter(output.storage_requests));
  output.ready_requests = std::move(agent_output.ready_requests);
  if (agent_output.boot_report && raft_.get_leader().is_set()) {
    node_pb::Envelope envelope;
    *envelope.mutable_boot_report() = std::move(*agent_output.boot_report);
    send_envelope(raft_.get_leader(), std::move(envelope), now);
  }
  guard_frozen_guests(now, output);
  // A host that can take no lease must not count as capacity.
  if (agent_.get_watchdog_status().min_lease >
      from_milliseconds(get_state().get_settings().lease_ms())) {
    std::erase_if(agent_output.leader_commands, std::mem_fn(&cluster_pb::Command::has_join));
  }
  if (agent_output.leader_commands.empty()) {
    return;
  }
  node_pb::Proposal proposal;
  proposal.set_term(raft_.get_term().get_value());
  // A witness keeps its join token across a reboot, which resets its clock.
  if (!get_state().find_host(options_.self)->spec->is_witness()) {
    proposal.set_join_token(agent_.get_watchdog_status().join_token);
    proposal.set_send_time_ns(now.time_since_epoch().count());
  }
  // A late report is still the latest that the leader has. A late Join could admit a dead host.
  const bool has_join = agent_output.leader_commands.front().has_join();
  const Duration round_trip = std::max(raft_.get_round_trip(), report_->round_trip);
  proposal.set_expiry_cluster_time_ms(
      has_join ? clock_.get_time_ms(now + kJoinLifetime + 4 * round_trip) : INT64_MAX);
  for (cluster_pb::Command& command : agent_output.leader_commands) {
    *proposal.mutable_entry()->add_commands() = std::move(command);
  }
  restrict_to_feature_version(get_state(), *proposal.mutable_entry());
  remove_undecodable_commands(*proposal.mutable_entry());
  send_proposal(std::move(proposal), now);
}

void Node::send_proposal(node_pb::Proposal proposal, MonotonicTime now) {
  if (controller_) {
    controller_->handle_proposal(options_.self, std::move(proposal), clock_.get_time_ms(now));
  } else if (raft_.get_leader().is_set()) {
    node_pb::Envelope envelope;
    *envelope.mutable_proposal() = std::move(proposal);
    rack_router_.send_envelope(raft_.get_leader(), std::move(envelope), now);
  }
}

void Node::send_slot_replies(MonotonicTime now) {
  for (auto& [leader, reply] : slot_executor_.take_replies()) {
    node_pb::Envelope envelope;
    *envelope.mutable_slot_reply() = std::move(reply);
    send_envelope(leader, std::move(envelope), now);
  }
}

void Node::run_controller(const LeaderTimes& times) {
  controller_->get_progress_monitor().handle_agent_run_id(options_.self, agent_run_id_);
  controller_->get_launch_monitor().handle_status(options_.self,
                                                  agent_.get_launch_status(times.now));
  controller_->append_entries(get_state(), report_, times);
  for (auto& [host, request] : controller_->get_launch_monitor().take_requests()) {
    node_pb::Envelope envelope;
    *envelope.mutable_withdrawal_request() = std::move(request);
    send_envelope(host, std::move(envelope), times.now);
  }
  for (auto& [host, decision] : boot_monitor_->take_decisions(get_state(), times.now)) {
    node_pb::Envelope envelope;
    *envelope.mutable_boot_decision() = std::move(decision);
    send_envelope(host, std::move(envelope), times.now);
  }
  for (PreparedEntryPointer& prepared : controller_->get_log().take_prepared_entries()) {
    applier_.add_prepared_entry(std::move(prepared));
  }
  for (auto& [origin, refusal] : controller_->get_request_queue().take_refusals()) {
    node_pb::Envelope envelope;
    *envelope.mutable_refusal() = std::move(refusal);
    send_envelope(origin, std::move(envelope), times.now);
  }
  for (node_pb::SilenceQuery& query : controller_->get_request_queue().take_silence_queries()) {
    node_pb::Envelope envelope;
    *envelope.mutable_silence_query() = std::move(query);
    for (const HostId voter : raft_.get_latest_configuration().configuration.voters) {
      send_envelope(voter, envelope, times.now);
    }
  }
  for (auto& [executor, request] : controller_->get_slot_marker().take_requests()) {
    node_pb::Envelope envelope;
    *envelope.mutable_slot_request() = std::move(request);
    send_envelope(executor, std::move(envelope), times.now);
  }
  send_slot_replies(times.now);
  transfer_leadership_if_ineligible(times.now);
}

void Node::transfer_leadership_if_ineligible(MonotonicTime now) {
  const Host* self = get_state().find_host(options_.self);
  // Relays can keep a leader in office that has no direct majority, and so no proof for a fence.
  const bool lacks_majority = report_->time - majority_time_ > 3 * raft_.get_election_timeout();
  if (!lacks_majority && !agent_.is_shutting_down() &&
      (self == nullptr || !self->spec->is_witness()) &&
      !controller_->get_request_queue().needs_other_leader()) {
    leadership_transfer_.reset_backoff();
  } else {
    leadership_transfer_.start_attempt_if_due(get_state(), departure_time_.has_value(), now);
  }
}

void Node::handle_lease_report(std::shared_ptr<const LeaseReport> report) {
  report_ = std::move(report);
  agent_.handle_path_samples(report_->path_samples);
  raft_.set_expected_stall(get_expected_stall(report_->time));
  if (report_->reached_voter_count >= report_->needed_voter_count || !controller_) {
    majority_time_ = report_->time;
  }
}

void Node::handle_completed_check(Term term) {
  if (controller_ && controller_->get_term() == term) {
    controller_->get_request_queue().handle_completed_check();
  }
}

// A recovery ends only once it is durable, but a host with a failing disk must still drive its VMs.
// After a cold upgrade, the leader first raises the feature version.
bool Node::can_run_agent() const {
  return synchronization_index_ && applier_.get_position().index >= *synchronization_index_ &&
         (!raft_.is_recovering() || !state_disk_fault_.empty()) &&
         get_state().has_feature_version(2);
}

bool Node::is_synchronized() const { return can_run_agent() && !raft_.is_recovering(); }

// Only a follower can leave the notice with which its next boot completes a bare majority. So a
// leader first hands over, unless it is the only voter or no other one takes over in time.
void Node::update_shutdown(bool has_majority, MonotonicTime now) {
  if (raft_.get_leader().is_set()) {
    leader_time_ = now;
  }
  const bool can_commit = has_majority && now - leader_time_ < 5 * raft_.get_election_timeout();
  if (!shutdown_.update_progress(get_state(), *report_, can_commit, agent_, now)) {
    departure_time_.reset();
    return;
  }
  departure_time_ = departure_time_.value_or(now);
  if (!raft_.is_leader() || raft_.get_latest_configuration().configuration.voters.size() == 1 ||
      now - *departure_time_ >= 10 * raft_.get_election_timeout()) {
    raft_.begin_shutdown(now);
  }
}

MonotonicTime Node::get_next_wakeup() const {
  return std::min(
      {raft_.get_next_wakeup(), router_.get_next_wakeup(), rack_router_.get_next_wakeup(),
       requests_.get_next_wakeup(),
       commit_pacer_.is_step_due() ? MonotonicTime() : MonotonicTime::max(),
       can_run_agent() ? agent_.get_next_wakeup() : MonotonicTime::max(),
       can_run_agent() || !has_run_agent_ ? claim_guard_.get_next_wakeup() : MonotonicTime::max(),
       controller_ ? controller_->get_next_wakeup() : MonotonicTime::max(),
       controller_ ? boot_monitor_->get_next_wakeup() : MonotonicTime::max()});
}

UncommittedState Node::compute_uncommitted_state() const {
  ClusterState state = get_state();
  LogPosition position = applier_.get_position();
  // The applier precedes the log from the arrival of a snapshot until the next take_output.
  const bool is_log_contiguous = position.index >= raft_.get_snapshot_index();
  while (is_log_contiguous && position.index < raft_.get_last_index()) {
    const LogEntry& entry = raft_.get_entry(position.index.get_next());
    applier_.apply_to_copy(entry, state);
    position = {entry.term, entry.index};
  }
  return {.state = std::make_shared<const ClusterState>(std::move(state)),
          .last_term = position.term,
          .is_log_verified = is_log_contiguous && !raft_.is_recovering()};
}

NodeStatus Node::get_status() const {
  return {.raft = raft_.get_status(),
          .is_synchronized = is_synchronized(),
          .relay = controller_ ? HostId() : router_.get_relay(raft_.get_leader()),
          .pending_request_count = requests_.count_requests(),
          .state_disk_fault = state_disk_fault_};
}

}  // namespace qfence

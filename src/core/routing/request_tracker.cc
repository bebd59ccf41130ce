#include "core/routing/request_tracker.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/log/feature_gate.h"
#include "core/routing/entry_check.h"
#include "core/state/commands.h"

namespace qfence {
namespace {

constexpr std::size_t kMaxRequestCount = 4096;
constexpr Duration kMinTimeout = 8s;
constexpr Duration kMaxTimeout = 60s;
constexpr Duration kMinResendInterval = 500ms;
// For a host that hears a leader but no majority. After a partition heals, either may come first.
constexpr Duration kMajorityTimeout = 1s;

}  // namespace

RequestTracker::RequestTracker(std::uint64_t boot_id, RaftNode& raft, const ClusterClock& clock)
    : boot_id_(boot_id), raft_(raft), clock_(clock) {}

void RequestTracker::submit_change(RequestId id, ChangeRequest request, MonotonicTime now) {
  const bool is_compressed = !request.compressed_inventory.empty();
  if (!is_compressed && !is_operator_command(request.command)) {
    outcomes_.push_back(
        {id, make_error(ErrorCode::kInvalidArgument, "command '{}' is not an operator command",
                        get_operation_name(request.command))});
    return;
  }
  node_pb::Proposal proposal;
  if (request.command.has_add_host()) {
    proposal.set_added_host_feature_version(request.added_host_feature_version);
  }
  cluster_pb::Entry& entry = *proposal.mutable_entry();
  entry.set_origin_boot(boot_id_);
  entry.set_request_id(id.get_value());
  proposal.set_token_hash(request.preconditions.token_hash);
  proposal.set_if_match(request.preconditions.if_match);
  entry.set_actor(request.actor);
  entry.set_idempotency_key(request.idempotency_key);
  if (is_compressed) {
    proposal.set_compressed_inventory(std::move(request.compressed_inventory));
  } else {
    *entry.add_commands() = std::move(request.command);
  }
  if (Status status = check_decodable(entry); !status) {
    outcomes_.push_back({id, std::move(status)});
    return;
  }
  add_request(
      id,
      {.submit_time = now, .proposal = std::move(proposal), .is_observed = request.is_observed});
}

void RequestTracker::submit_read(RequestId id, MonotonicTime now) {
  if (add_request(id, {.submit_time = now})) {
    raft_.request_read(id, now);
  }
}

bool RequestTracker::add_request(RequestId id, Request request) {
  if (requests_.size() >= kMaxRequestCount) {
    outcomes_.push_back(
        {id, make_error(ErrorCode::kOverloaded,
                        "this host has {} requests in progress; retry later", requests_.size())});
    return false;
  }
  requests_.emplace(id, std::move(request));
  return true;
}

void RequestTracker::complete_request(RequestId id, Status status, LogIndex revision,
                                      const AppliedChangePointer& change) {
  if (requests_.erase(id) != 0) {
    outcomes_.push_back({id, std::move(status), revision, change});
  }
}

bool RequestTracker::is_observed(const cluster_pb::Entry& entry) const {
  const auto request = requests_.find(RequestId(entry.request_id()));
  return entry.origin_boot() == boot_id_ && request != requests_.end() &&
         request->second.is_observed;
}

void RequestTracker::handle_applied_entry(const cluster_pb::Entry& entry, const ApplyResult& result,
                                          const AppliedChangePointer& change) {
  if (entry.origin_boot() == boot_id_) {
    complete_request(RequestId(entry.request_id()), result.status, result.revision, change);
  }
}

void RequestTracker::handle_installed_snapshot() {
  for (auto& [id, request] : requests_) {
    request.may_be_in_snapshot = request.may_be_stored();
  }
}

void RequestTracker::handle_read_result(const ReadResult& result) {
  if (const auto request = requests_.find(result.id); request != requests_.end()) {
    request->second.read_index = result.index;
  }
}

void RequestTracker::handle_refusal(const node_pb::Refusal& refusal) {
  const auto request = requests_.find(RequestId(refusal.request_id()));
  if (refusal.origin_boot() == boot_id_ && request != requests_.end() && request->second.proposal &&
      request->second.proposal->term() == refusal.term()) {
    complete_request(
        request->first,
        make_error(static_cast<ErrorCode>(refusal.error_code()), "{}", refusal.message()), {});
  }
}

std::vector<node_pb::Proposal> RequestTracker::take_proposals(const ClusterState& state,
                                                              LogPosition applied,
                                                              VoterCounts voters,
                                                              MonotonicTime now) {
  // The leader is usable once an entry of its term has applied: that settles every older proposal.
  const bool has_leader = raft_.get_leader().is_set() && applied.term == raft_.get_term();
  std::vector<node_pb::Proposal> proposals;
  std::vector<RequestOutcome> refusals;
  for (auto& [id, request] : requests_) {
    if (!request.proposal) {
      continue;
    }
    node_pb::Proposal& proposal = *request.proposal;
    if (proposal.term() != 0 && Term(proposal.term()) < applied.term &&
        !request.may_be_in_snapshot) {
      QFENCE_PROBE("node_request_outlived_leader");
      proposal.clear_term();
    }
    if (proposal.term() == 0 && has_leader && voters.has_majority() && !raft_.is_recovering()) {
      const auto& commands = proposal.entry().commands();
      if (Status status = commands.empty() ? Status() : check_feature_version(state, commands[0]);
          !status) {
        refusals.push_back({id, std::move(status)});
        continue;
      }
      proposal.set_term(applied.term.get_value());
      proposal.set_expiry_cluster_time_ms(clock_.get_time_ms(request.submit_time + get_timeout()));
      request.resend_time = now;
    }
    if (now >= request.resend_time) {
      // The interval doubles, because an entry can hold a whole inventory.
      request.resend_time = now + std::max(kMinResendInterval, now - request.submit_time) +
                            2 * raft_.get_round_trip();
      if (has_leader && Term(proposal.term()) == applied.term) {
        proposals.push_back(proposal);
      }
    }
  }
  for (RequestOutcome& refusal : refusals) {
    complete_request(refusal.id, std::move(refusal.status), {});
  }
  return proposals;
}

std::vector<RequestOutcome> RequestTracker::take_outcomes(LogPosition applied, VoterCounts voters,
                                                          MonotonicTime now) {
  std::erase_if(requests_, [&](const auto& item) {
    const auto& [id, request] = item;
    if (request.read_index && *request.read_index <= applied.index && !raft_.is_recovering()) {
      outcomes_.push_back({id, Status(), applied.index});
      return true;
    }
    const bool is_majority_overdue =
        !request.may_be_stored() && now >= request.submit_time + kMajorityTimeout;
    const bool is_in_minority =
        !voters.has_majority() && (!raft_.get_leader().is_set() || is_majority_overdue);
    if (is_in_minority || now >= request.submit_time + get_timeout()) {
      raft_.cancel_read(id);
      outcomes_.push_back({id, tl::unexpected(describe_failure(request, voters, now))});
      return true;
    }
    return false;
  });
  return std::exchange(outcomes_, {});
}

Error RequestTracker::describe_failure(const Request& request, VoterCounts voters,
                                       MonotonicTime now) const {
  const std::int64_t elapsed_ms = to_milliseconds(now - request.submit_time);
  std::string cause = "no quorum";
  if (voters.has_majority()) {
    cause = raft_.is_recovering()
                ? fmt::format("no recovery after this host's restart within {} ms", elapsed_ms)
                : fmt::format("no confirmation from a leader within {} ms", elapsed_ms);
  }
  cause += fmt::format(": this host reaches {} of {} voters and needs {}", voters.reached,
                       voters.total, voters.needed);
  if (request.may_be_stored()) {
    return {
        ErrorCode::kUnknownOutcome,
        cause + "; the change may still take effect, so retry it with the same idempotency key"};
  }
  return {ErrorCode::kNoQuorum, cause};
}

Duration RequestTracker::get_timeout() const {
  return std::min(kMaxTimeout, kMinTimeout + 6 * raft_.get_round_trip());
}

MonotonicTime RequestTracker::get_next_wakeup() const {
  MonotonicTime wakeup = MonotonicTime::max();
  const Duration timeout = get_timeout();
  for (const auto& [id, request] : requests_) {
    wakeup = std::min({wakeup, request.submit_time + timeout, request.resend_time});
  }
  return wakeup;
}

}  // namespace qfence

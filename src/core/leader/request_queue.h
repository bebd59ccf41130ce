#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <optional>
#include <utility>
#include <vector>

#include "core/leader/admission_check.h"
#include "core/leader/leader_log.h"
#include "core/leader/request_preparer.h"
#include "core/leader/silence_poll.h"
#include "core/leader/stall_notice.h"
#include "core/routing/node.pb.h"

namespace qfence {

// The leader's side of operator requests: appends or refuses each of them once in this term.
//
// Invariant: between the start of a request's admission check and its entry, no other request that
// needs a check is appended, except the earlier ones of the same AdmissionCheck. So each verdict
// accounts for all earlier ones. Other requests, and the controller's own entries, never wait for a
// check.
class RequestQueue {
 public:
  RequestQueue(HostId self, RaftNode& raft, BackgroundTasks& tasks);

  void add_request(HostId origin, node_pb::Proposal proposal, std::int64_t cluster_time_ms);
  // Precondition: raft.can_propose().
  void append_requests(LeaderLog& log, const HostHealth& health, const LeaderTimes& times);
  // Call after the last append of a step.
  void start_due_preparation(const LeaderLog& log, const HostHealth& health,
                             const LeaderTimes& times);
  // If so, an append would make the leader repeat the work for a large request.
  bool is_preparing() const { return preparer_.is_preparing(); }
  std::vector<std::pair<HostId, node_pb::Refusal>> take_refusals() {
    return std::exchange(refusals_, {});
  }
  // Null unless a check is due. The next one starts only after handle_completed_check().
  std::shared_ptr<AdmissionCheck> take_admission_check() { return std::exchange(due_check_, {}); }
  void handle_completed_check();
  // Starts the admission check of a Plan::unchecked_move. If a request or a check is pending, the
  // move waits for its turn between two requests.
  void check_move_if_idle(const ClusterState& state, const HostHealth& health,
                          const cluster_pb::Command& move);
  // Call it, and append the move, before append_requests().
  std::optional<std::pair<cluster_pb::Command, Status>> take_move_verdict() {
    return std::exchange(move_verdict_, {});
  }
  // Each one is for every voter, including this host.
  std::vector<node_pb::SilenceQuery> take_silence_queries() {
    return std::exchange(silence_queries_, {});
  }
  void handle_silence_answer(HostId voter, const node_pb::SilenceQuery& answer);
  StallNotice& get_stall_notice() { return stall_notice_; }
  MonotonicTime get_next_wakeup() const;
  // A queued request removes this host, which only another leader can do.
  bool needs_other_leader() const { return needs_other_leader_; }
  std::size_t count_seen_requests() const { return seen_requests_.size(); }

 private:
  using RequestKey = std::pair<std::uint64_t, std::uint64_t>;  // Origin boot and request id.
  struct Request {
    HostId origin;
    node_pb::Proposal proposal;
    std::int64_t arrival_cluster_time_ms = 0;
    // These two are as of the latest append_requests().
    bool awaits_check = false;
    bool awaits_preparation = false;
    bool has_taken_effect = false;
    std::shared_ptr<AdmissionCheck> check;
    std::size_t check_index = 0;  // In check->items.
    std::optional<SilencePoll> silence_poll;
    MonotonicTime first_check_time = MonotonicTime::max();  // Of a configuration command.
    // For a compressed inventory: the task that decodes it, and then the entry with its command.
    PendingResult<Result<SharedEntry>> decoding;
    SharedEntry large_entry;

    const cluster_pb::Entry& get_entry() const {
      return large_entry ? *large_entry : proposal.entry();
    }
    // For a task. It copies only an entry that is not large.
    SharedEntry share_entry() const {
      return large_entry ? large_entry
                         : std::make_shared<const cluster_pb::Entry>(proposal.entry());
    }
  };

  void remove_expired_requests(std::int64_t cluster_time_ms);
  // Returns false if the request must wait.
  bool advance_request(Request& request, LeaderLog& log, const HostHealth& health,
                       const LeaderTimes& times);
  void start_decoding(Request& request);
  bool must_yield(const cluster_pb::Entry& entry);
  // Like advance_request(), for a decoded request that need not yield.
  bool process_request(Request& request, LeaderLog& log, const HostHealth& health,
                       const LeaderTimes& times);
  // Empty while the request must wait for its check, or for that of another request.
  std::optional<Status> obtain_verdict(Request& request, const ClusterState& state,
                                       const HostHealth& health, std::int64_t cluster_time_ms);
  void start_due_check(const ClusterState& state, const HostHealth& health,
                       std::int64_t cluster_time_ms);
  AdmissionCheck& start_check(const ClusterState& state, const HostHealth& health);
  void start_move_check(const ClusterState& state, const HostHealth& health);
  const SilencePoll& continue_poll(Request& request, HostId host, MonotonicTime now);
  // Both are empty while the voters' answers are outstanding.
  std::optional<Status> verify_configuration(Request& request, const Configuration& next,
                                             const ClusterState& state, MonotonicTime now);
  std::optional<Status> verify_host_silent(Request& request, const ClusterState& state,
                                           const HostHealth& health, MonotonicTime now);
  void refuse_request(const Request& request, const Error& error);

  HostId self_;
  RaftNode& raft_;
  BackgroundTasks& tasks_;
  std::shared_ptr<VmConstraintCache> admission_cache_;
  RequestPreparer preparer_{raft_, tasks_};
  std::size_t step_work_bytes_ = 0;
  bool is_step_due_ = false;
  bool has_preparation_ended_ = false;  // In this step.
  std::vector<Request> queue_;
  // Each request of this term until it expires, and its refusal if there was one.
  std::map<RequestKey, std::unique_ptr<const node_pb::Refusal>> seen_requests_;
  std::deque<std::pair<std::int64_t, RequestKey>> expiries_;
  std::vector<std::pair<HostId, node_pb::Refusal>> refusals_;
  std::shared_ptr<AdmissionCheck> due_check_;
  std::shared_ptr<AdmissionCheck> running_check_;
  std::shared_ptr<AdmissionCheck> move_check_;
  std::optional<cluster_pb::Command> waiting_move_;
  std::int64_t next_move_turn_ms_ = 0;
  std::optional<std::pair<cluster_pb::Command, Status>> move_verdict_;
  std::vector<node_pb::SilenceQuery> silence_queries_;
  std::uint64_t silence_query_count_ = 0;
  StallNotice stall_notice_{raft_};
  bool needs_other_leader_ = false;
};

}  // namespace qfence

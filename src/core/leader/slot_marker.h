#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/leader/incarnation_commands.h"
#include "core/leader/slot_requester.h"

namespace qfence {

// Probes and marks the slots of silent hosts on the short lease, and revokes the hosts whose slots
// are all marked (docs/internals/short-lease.md). Performs no I/O and reads no clock.
//
// Invariant: a Revoke names a marked_generation only if each store of that generation has returned
// (generation, MARKED) for that incarnation's slot. Everything else here affects only availability.
class SlotMarker {
 public:
  SlotMarker(HostId self, Term term) : requester_(self, term) {}

  // `state` is that at the end of the log, also in the other methods. O(hosts).
  void handle_report(const ClusterState& state, const LeaseReport& report,
                     const LeaderTimes& times);
  void handle_reply(const node_pb::SlotReply& reply, MonotonicTime now);
  // Queues the requests that are due, and adds the Revoke commands, and the Disable of each
  // generation that its host has won. `report` is the latest one.
  void advance_candidates(const ClusterState& state, const LeaseReport& report,
                          const LeaderTimes& times, CommandList& commands);

  std::vector<AddressedSlotRequest> take_requests() { return requester_.take_requests(); }
  MonotonicTime get_next_wakeup() const { return next_wakeup_; }

 private:
  struct Slot {
    bool is_marked = false;
    // Every probe since has succeeded promptly.
    std::optional<MonotonicTime> healthy_since;
    MonotonicTime success_time;  // Of the latest successful probe.
    bool has_failed = false;     // A probe failed or was slow.
    Duration max_success_gap{};  // Between two successful probes, for the reason of the Revoke.
    MonotonicTime next_mark_time = MonotonicTime::min();
  };
  struct Candidate {
    Incarnation incarnation;
    SlotGeneration generation;
    Duration failover_delay{};
    bool is_revoked = false;  // Without a mark. It awaits neither silence nor probes.
    bool is_silent = false;   // A majority reports it.
    bool has_won = false;
    std::map<SlotStoreId, Slot> slots;
  };

  static void record_result(Candidate& candidate, Slot& slot, const SlotResult& result,
                            MonotonicTime now);
  // When `candidate` may be marked, if its probes keep succeeding.
  static MonotonicTime get_mark_time(const Candidate& candidate, MonotonicTime now);
  static std::string describe_revocation(const Candidate& candidate);
  void add_revocation(HostId host, const Candidate& candidate, const LeaseReport& report,
                      CommandList& commands) const;
  static void add_disable(const Host& host, const Candidate& candidate, CommandList& commands);
  void send_marks(const ClusterState& state, const LeaseReport& report, MonotonicTime now);
  void send_probes(const ClusterState& state, const LeaseReport& report, MonotonicTime now);

  SlotRequester requester_;
  std::map<HostId, Candidate> candidates_;
  std::optional<MonotonicTime> batch_start_time_;  // Since when a mark waits for further hosts.
  MonotonicTime next_wakeup_ = MonotonicTime::max();
  bool has_new_input_ = false;  // A report or a reply.
};

}  // namespace qfence

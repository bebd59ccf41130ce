#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <utility>
#include <vector>

#include "base/short_lease.h"
#include "core/lease/lease_report.h"
#include "core/routing/node.pb.h"
#include "core/state/cluster_state.h"

namespace qfence {

constexpr Duration kSlotProbeInterval = 500ms;
constexpr Duration kSlowSlotRequestTime = 2s;

using SlotBatches = std::map<SlotStoreId, storage_pb::Request::Slots>;
using AddressedSlotRequest = std::pair<HostId, node_pb::SlotRequest>;

struct SlotResult {
  SlotStoreId store;
  storage_pb::Request::Slots::Slot slot;
  std::optional<storage_pb::SlotContent> content;  // Empty after an error.
  bool is_slow = false;                            // It took over kSlowSlotRequestTime.
};

storage_pb::Request::Slots::Slot& add_slot(storage_pb::Request::Slots& batch, HostId host,
                                           Incarnation incarnation, SlotGeneration generation);
// For how long the host that made `report` had not heard `host`.
Duration get_silence(const LeaseReport& report, HostId host);

// Sends one term's slot requests, each to a host that reaches its store: the leader if it can, and
// another host after a failed or slow request. The stores are independent of each other, and so are
// the slots of a Ceph pool, which lie in different placement groups.
class SlotRequester {
 public:
  SlotRequester(HostId self, Term term) : self_(self), term_(term) {}

  void send_marks(const ClusterState& state, const LeaseReport& report, SlotBatches batches,
                  MonotonicTime now);
  // Probes those slots of `batches` whose next probe is due. Returns when to call it again.
  MonotonicTime send_due_probes(const ClusterState& state, const LeaseReport& report,
                                const SlotBatches& batches, MonotonicTime now);
  // Empty unless `reply` is the first one to a request of this term.
  std::vector<SlotResult> handle_reply(const node_pb::SlotReply& reply, MonotonicTime now);
  std::vector<AddressedSlotRequest> take_requests() { return std::exchange(requests_, {}); }

 private:
  // The slots of one store that share their probes and their executor.
  struct GroupId {
    SlotStoreId store;
    std::uint64_t index = 0;

    auto operator<=>(const GroupId&) const = default;
  };
  struct Group {
    HostId executor;  // Of the latest request.
    bool has_executor_failed = false;
    std::uint64_t probe_id = 0;  // Of the latest probe, until its reply.
    std::optional<MonotonicTime> probe_time;
  };
  struct PendingRequest {
    GroupId group;
    storage_pb::Request::Slots slots;
    MonotonicTime send_time;
  };

  static GroupId get_group_id(const ClusterState& state, SlotStoreId store, std::uint64_t host);
  std::vector<HostId> list_executors(const ClusterState& state, const LeaseReport& report,
                                     SlotStoreId store) const;
  // `hosts` is the result of list_executors. Leaves the executor unset if it is empty.
  void update_executor(Group& group, std::vector<HostId> hosts);
  // Returns the request's id.
  std::uint64_t send_request(const ClusterState& state, const LeaseReport& report, GroupId group,
                             storage_pb::Request::Slots slots, MonotonicTime now);

  HostId self_;
  Term term_;
  std::map<GroupId, Group> groups_;  // Those that are being probed.
  std::map<std::uint64_t, PendingRequest> pending_;
  std::uint64_t last_request_id_ = 0;
  std::uint32_t delegation_count_ = 0;
  std::vector<AddressedSlotRequest> requests_;
};

}  // namespace qfence

#include "core/leader/slot_requester.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "core/lease/sampling.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/storage_access.h"

namespace qfence {
namespace {

// A daemon answers a slot request within 10 s.
constexpr Duration kSlotReplyTimeout = 15s;
// In a cluster with a failover delay, a healthy host is heard at least this often.
constexpr Duration kMaxHeartbeatGap = 1s;
// Bounds the concurrent probes of one pool. It is prime, so the hosts of one rack rarely share a
// group, whichever stride their ids have.
constexpr std::uint64_t kMaxPoolGroupCount = 127;

}  // namespace

storage_pb::Request::Slots::Slot& add_slot(storage_pb::Request::Slots& batch, HostId host,
                                           Incarnation incarnation, SlotGeneration generation) {
  storage_pb::Request::Slots::Slot& slot = *batch.add_slots();
  slot.set_host(host.get_value());
  slot.set_incarnation(incarnation.get_value());
  slot.set_generation(generation.get_value());
  return slot;
}

Duration get_silence(const LeaseReport& report, HostId host) {
  return host.get_value() < report.hosts.size() ? report.hosts[host.get_value()].silence : 0s;
}

SlotRequester::GroupId SlotRequester::get_group_id(const ClusterState& state, SlotStoreId store,
                                                   std::uint64_t host) {
  const Datastore* datastore = get_datastores(state).find_datastore(DatastoreId(store.datastore));
  const bool is_pool =
      datastore != nullptr && datastore->spec.type() == cluster_pb::DatastoreSpec::RBD;
  return {store, is_pool ? host % kMaxPoolGroupCount : 0};
}

// During an outage of a datastore it is available nowhere, and any host may be the first to reach
// it again.
std::vector<HostId> SlotRequester::list_executors(const ClusterState& state,
                                                  const LeaseReport& report,
                                                  SlotStoreId store) const {
  const Datastore* datastore = get_datastores(state).find_datastore(DatastoreId(store.datastore));
  std::vector<HostId> attached_hosts;
  std::vector<HostId> available_hosts;
  for (const Host& host : state.get_hosts()) {
    if (host.state != HostState::kOnline || host.spec->is_witness() ||
        (host.id != self_ && get_silence(report, host.id) > kMaxHeartbeatGap) ||
        (datastore != nullptr && (!includes_host(datastore->spec, *host.spec) ||
                                  datastore->get_attachment(host.id).is_closed()))) {
      continue;
    }
    attached_hosts.push_back(host.id);
    if (datastore != nullptr
            ? datastore->get_attachment(host.id).health() == cluster_pb::Attachment::AVAILABLE
            : host.has_storage) {
      available_hosts.push_back(host.id);
    }
  }
  return available_hosts.empty() ? attached_hosts : available_hosts;
}

void SlotRequester::update_executor(Group& group, std::vector<HostId> hosts) {
  if (std::exchange(group.has_executor_failed, false) && hosts.size() > 1) {
    std::erase(hosts, group.executor);
  }
  if (const HostId preferred = group.executor.is_set() ? group.executor : self_;
      std::ranges::count(hosts, preferred) != 0) {
    group.executor = preferred;
    return;
  }
  QFENCE_PROBE("slot_request_delegated");
  // Consecutive delegates are far apart, so they are rarely in one rack.
  group.executor =
      hosts.empty() ? HostId() : hosts[get_sample_index(++delegation_count_, hosts.size())];
}

std::uint64_t SlotRequester::send_request(const ClusterState& state, const LeaseReport& report,
                                          GroupId group, storage_pb::Request::Slots slots,
                                          MonotonicTime now) {
  const std::uint64_t id = ++last_request_id_;
  update_executor(groups_[group], list_executors(state, report, group.store));
  if (const HostId executor = groups_[group].executor; executor.is_set()) {
    node_pb::SlotRequest& request = requests_.emplace_back(executor, node_pb::SlotRequest()).second;
    request.set_term(term_.get_value());
    request.set_id(id);
    request.mutable_store()->set_datastore(group.store.datastore);
    request.mutable_store()->set_shard_index(group.store.shard_index);
    *request.mutable_slots() = slots;
    pending_[id] = {group, std::move(slots), now};
  }
  return id;
}

// Each of these slots has just answered a probe, so one request serves all groups of a store.
void SlotRequester::send_marks(const ClusterState& state, const LeaseReport& report,
                               SlotBatches batches, MonotonicTime now) {
  for (auto& [store, slots] : batches) {
    const GroupId group = get_group_id(state, store, slots.slots(0).host());
    send_request(state, report, group, std::move(slots), now);
  }
}

MonotonicTime SlotRequester::send_due_probes(const ClusterState& state, const LeaseReport& report,
                                             const SlotBatches& batches, MonotonicTime now) {
  std::map<GroupId, storage_pb::Request::Slots> slots_by_group;
  for (const auto& [store, slots] : batches) {
    for (const storage_pb::Request::Slots::Slot& slot : slots.slots()) {
      *slots_by_group[get_group_id(state, store, slot.host())].add_slots() = slot;
    }
  }
  std::erase_if(groups_, [&](const auto& entry) { return !slots_by_group.contains(entry.first); });
  std::erase_if(pending_, [&](const auto& entry) {
    return now - entry.second.send_time > kSlotReplyTimeout;
  });
  MonotonicTime next_time = MonotonicTime::max();
  for (auto& [id, slots] : slots_by_group) {
    Group& group = groups_[id];
    const auto get_due_time = [&] {
      return *group.probe_time + (group.probe_id != 0 ? kSlowSlotRequestTime : kSlotProbeInterval);
    };
    if (!group.probe_time || now >= get_due_time()) {
      group.has_executor_failed |= group.probe_id != 0;
      group.probe_id = send_request(state, report, id, std::move(slots), now);
      group.probe_time = now;
    }
    next_time = std::min(next_time, get_due_time());
  }
  return next_time;
}

std::vector<SlotResult> SlotRequester::handle_reply(const node_pb::SlotReply& reply,
                                                    MonotonicTime now) {
  std::vector<SlotResult> results;
  if (Term(reply.term()) != term_ || !pending_.contains(reply.id())) {
    return results;
  }
  const PendingRequest request = std::move(pending_.extract(reply.id()).mapped());
  const bool has_contents = reply.slots_size() == request.slots.slots_size();
  if (const auto group = groups_.find(request.group);
      group != groups_.end() && group->second.probe_id == reply.id()) {
    group->second.probe_id = 0;
    group->second.has_executor_failed = !has_contents;
  }
  for (int index = 0; index < request.slots.slots_size(); ++index) {
    results.push_back({.store = request.group.store,
                       .slot = request.slots.slots(index),
                       .is_slow = now - request.send_time > kSlowSlotRequestTime});
    if (has_contents && reply.slots(index).error().empty()) {
      results.back().content = reply.slots(index);
    }
  }
  return results;
}

}  // namespace qfence

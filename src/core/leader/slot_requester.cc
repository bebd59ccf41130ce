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

void SlotRequester::update_executor(Store& store, std::vector<HostId> hosts) {
  if (std::exchange(store.has_executor_failed, false) && hosts.size() > 1) {
    std::erase(hosts, store.executor);
  }
  if (const HostId preferred = store.executor.is_set() ? store.executor : self_;
      std::ranges::count(hosts, preferred) != 0) {
    store.executor = preferred;
    return;
  }
  QFENCE_PROBE("slot_request_delegated");
  // Consecutive delegates are far apart, so they are rarely in one rack.
  store.executor =
      hosts.empty() ? HostId() : hosts[get_sample_index(++delegation_count_, hosts.size())];
}

std::uint64_t SlotRequester::send_request(const ClusterState& state, const LeaseReport& report,
                                          SlotStoreId store, storage_pb::Request::Slots slots,
                                          MonotonicTime now) {
  const std::uint64_t id = ++last_request_id_;
  update_executor(stores_[store], list_executors(state, report, store));
  if (const HostId executor = stores_[store].executor; executor.is_set()) {
    node_pb::SlotRequest& request = requests_.emplace_back(executor, node_pb::SlotRequest()).second;
    request.set_term(term_.get_value());
    request.set_id(id);
    request.mutable_store()->set_datastore(store.datastore);
    request.mutable_store()->set_shard_index(store.shard_index);
    *request.mutable_slots() = slots;
    pending_[id] = {store, std::move(slots), now};
  }
  return id;
}

void SlotRequester::send_marks(const ClusterState& state, const LeaseReport& report,
                               SlotBatches batches, MonotonicTime now) {
  for (auto& [store, slots] : batches) {
    send_request(state, report, store, std::move(slots), now);
  }
}

MonotonicTime SlotRequester::send_due_probes(const ClusterState& state, const LeaseReport& report,
                                             SlotBatches batches, MonotonicTime now) {
  std::erase_if(stores_, [&](const auto& entry) { return !batches.contains(entry.first); });
  std::erase_if(pending_, [&](const auto& entry) {
    return now - entry.second.send_time > kSlotReplyTimeout;
  });
  MonotonicTime next_time = MonotonicTime::max();
  for (auto& [id, slots] : batches) {
    Store& store = stores_[id];
    const auto get_due_time = [&] {
      return *store.probe_time + (store.probe_id != 0 ? kSlowSlotRequestTime : kSlotProbeInterval);
    };
    if (!store.probe_time || now >= get_due_time()) {
      store.has_executor_failed |= store.probe_id != 0;
      store.probe_id = send_request(state, report, id, std::move(slots), now);
      store.probe_time = now;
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
  if (const auto store = stores_.find(request.store);
      store != stores_.end() && store->second.probe_id == reply.id()) {
    store->second.probe_id = 0;
    store->second.has_executor_failed = !has_contents;
  }
  for (int index = 0; index < request.slots.slots_size(); ++index) {
    results.push_back({.store = request.store,
                       .slot = request.slots.slots(index),
                       .is_slow = now - request.send_time > kSlowSlotRequestTime});
    if (has_contents && reply.slots(index).error().empty()) {
      results.back().content = reply.slots(index);
    }
  }
  return results;
}

}  // namespace qfence

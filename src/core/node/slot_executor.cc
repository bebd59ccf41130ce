#include "core/node/slot_executor.h"

#include "core/state/datastores/storage_access.h"
#include "core/storage/datastore_agent.h"

namespace qfence {
namespace {

// A helper that is ended leaves its requests unanswered.
constexpr std::size_t kMaxPendingRequestCount = 1024;

}  // namespace

void SlotExecutor::handle_request(HostId leader, const node_pb::SlotRequest& request,
                                  const ClusterState& state) {
  node_pb::SlotReply reply;
  reply.set_term(request.term());
  reply.set_id(request.id());
  const Host* host = state.find_host(self_);
  const cluster_pb::SlotStore& store = request.store();
  const Datastore* datastore = get_datastores(state).find_datastore(DatastoreId(store.datastore()));
  const bool is_known =
      store.datastore() == 0 ? store.shard_index() < shard_count_ : datastore != nullptr;
  if (host == nullptr || !is_known) {
    replies_.emplace_back(leader, std::move(reply));
    return;
  }
  storage_pb::Request& storage_request = storage_requests_.emplace_back(
      datastore != nullptr ? make_storage_request(state, *host, *datastore)
                           : storage_pb::Request());
  storage_request.set_id(next_request_id_++);
  storage_request.set_cluster_id(state.get_cluster_id());
  storage_request.set_shard_index(store.shard_index());
  *storage_request.mutable_slots() = request.slots();
  for (const storage_pb::Request::Slots::Slot& slot : request.slots().slots()) {
    add_slot_extents(state, HostId(slot.host()), Incarnation(slot.incarnation()), storage_request);
  }
  pending_[storage_request.id()] = {leader, std::move(reply)};
  if (pending_.size() > kMaxPendingRequestCount) {
    pending_.erase(pending_.begin());
  }
}

bool SlotExecutor::handle_storage_reply(const storage_pb::Reply& reply) {
  auto entry = pending_.extract(reply.id());
  if (entry.empty()) {
    return false;
  }
  if (reply.error().empty()) {
    *entry.mapped().second.mutable_slots() = reply.slots();
  }
  replies_.push_back(std::move(entry.mapped()));
  return true;
}

}  // namespace qfence

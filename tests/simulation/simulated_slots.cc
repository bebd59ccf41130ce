#include "simulation/simulated_slots.h"

#include <memory>

#include "base/instrumentation.h"

namespace qfence {
namespace {

constexpr std::uint64_t kFirstShardAddress = 2010;
constexpr std::uint64_t kMaxShardCount = 8;
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kMaxWriteTime = 5ms;

}  // namespace

HostId SimulatedSlots::get_address(SlotStoreId store) {
  return HostId(kFirstShardAddress +
                (store.datastore == 0 ? store.shard_index : kMaxShardCount + store.datastore));
}

SimulatedSlots::Content SimulatedSlots::make_content(std::uint64_t generation,
                                                     Content::Winner winner) {
  Content content;
  content.set_generation(generation);
  content.set_winner(winner);
  return content;
}

bool SimulatedSlots::is_reachable(HostId host, SlotStoreId store) const {
  return host != witness_ && !network_.is_cut(host, get_address(store));
}

void SimulatedSlots::erase_slots(HostId host) {
  std::erase_if(slots_, [&](const auto& slot) { return slot.first.host == host; });
  ++erasure_counts_[host];
}

template <typename Operation, typename Handler>
void SimulatedSlots::call_store(HostId sender, SlotStoreId store, Duration delay,
                                const Operation& operation, const Handler& respond) {
  if (sender == witness_) {
    return;
  }
  const HostId address = get_address(store);
  network_.send_packet(sender, address, [=, this](LinkSet) {
    scheduler_.schedule_task(delay + random_.draw_duration(0s, kMaxWriteTime), [=, this] {
      network_.send_packet(address, sender,
                           [respond, result = operation()](LinkSet) { respond(result); });
    });
  });
}

SimulatedSlots::Content SimulatedSlots::compare_and_write(const Key& key, const Content& change) {
  const auto slot = slots_.find(key);
  if (slot == slots_.end()) {
    Content error;
    error.set_error("the slot does not exist");
    return error;
  }
  if (change.generation() <= slot->second.generation()) {
    return slot->second;
  }
  if (change.winner() == Content::ALIVE && random_.draw_percent(rollback_percent_)) {
    const Duration delay = random_.draw_percent(70) ? 0s : random_.draw_duration(0s, 3s);
    scheduler_.schedule_task(delay, [this, key, previous = slot->second] {
      QFENCE_PROBE("slot_rolled_back");
      writes_.record_lost_win(key.host, key.incarnation);
      slots_[key] = previous;
    });
  }
  return slot->second = change;
}

void SimulatedSlots::send_write(const Key& key, bool should_create, const Content& change,
                                const std::function<void(const Content&)>& respond) {
  call_store(
      key.host, key.store, 0s,
      [=, this, erasure_count = erasure_counts_[key.host]] {
        if (should_create && erasure_count == erasure_counts_[key.host]) {
          slots_.try_emplace(key);
        }
        return compare_and_write(key, change);
      },
      respond);
}

void SimulatedSlots::send_request(HostId sender, const storage_pb::Request& request,
                                  const StorageReplyHandler& respond) {
  const auto respond_once = [respond, id = request.id(),
                             has_responded = std::make_shared<bool>()](storage_pb::Reply reply) {
    if (!std::exchange(*has_responded, true)) {
      reply.set_id(id);
      respond(reply);
    }
  };
  scheduler_.schedule_task(kRequestTimeout, [respond_once] {
    storage_pb::Reply timeout;
    timeout.set_error("timed out");
    respond_once(timeout);
  });
  const SlotStoreId store{request.datastore(), request.shard_index()};
  const auto execute_request = [this, store, slots = request.slots()] {
    storage_pb::Reply reply;
    for (const storage_pb::Request::Slots::Slot& slot : slots.slots()) {
      *reply.add_slots() = compare_and_write(
          {store, HostId(slot.host()), Incarnation(slot.incarnation())},
          slot.should_mark() ? make_content(slot.generation(), Content::MARKED) : Content());
    }
    return reply;
  };
  const bool has_mark =
      std::ranges::any_of(request.slots().slots(), &storage_pb::Request::Slots::Slot::should_mark);
  Duration delay = has_mark ? mark_delays_[store] : 0s;
  for (const storage_pb::Request::Slots::Slot& slot : request.slots().slots()) {
    if (store.datastore != 0) {
      delay = std::max(delay, stall_end_times_[HostId(slot.host())] - scheduler_.get_time());
    }
  }
  call_store(sender, store, delay, execute_request, respond_once);
}

}  // namespace qfence

#pragma once

#include <functional>
#include <map>
#include <optional>
#include <tuple>

#include "base/short_lease.h"
#include "core/storage/storage_helper.pb.h"
#include "simulation/network.h"
#include "simulation/write_checker.h"

namespace qfence {

using StorageReplyHandler = std::function<void(const storage_pb::Reply&)>;

// The slots of all shards and datastores, behind a network of their own. A request that was sent
// can take effect late and more than once, also after its sender has died.
class SimulatedSlots {
 public:
  struct Key {
    SlotStoreId store;
    HostId host;
    Incarnation incarnation;

    auto operator<=>(const Key&) const = default;
  };
  using Content = storage_pb::SlotContent;

  SimulatedSlots(Scheduler& scheduler, Random& random, WriteChecker& writes)
      : scheduler_(scheduler), random_(random), writes_(writes), network_(scheduler, random) {}

  // A fault of this network has hosts on one side, and the addresses of stores on the other.
  SimulatedNetwork& get_network() { return network_; }
  static HostId get_address(SlotStoreId store);
  // This host never reaches a store.
  void set_witness(HostId host) { witness_ = host; }
  bool is_reachable(HostId host, SlotStoreId store) const;
  // This share of the acknowledged wins is rolled back, mostly at once.
  void set_rollback_percent(std::size_t percent) { rollback_percent_ = percent; }
  // Only the requests that mark a slot in `store` take this much longer.
  void set_mark_delay(SlotStoreId store, Duration delay) { mark_delays_[store] = delay; }
  // As in an inactive placement group: the leader's requests with a datastore's slot of `host`
  // wait.
  void stall_slots(HostId host, TrueTime end_time) { stall_end_times_[host] = end_time; }
  // The stores lose every slot of `host`, and its creations that are in flight.
  void erase_slots(HostId host);

  // A request of a slot writer. It stores `change` over a lower generation; generation 0 is a
  // probe. `respond` runs any number of times.
  void send_write(const Key& key, bool should_create, const Content& change,
                  const std::function<void(const Content&)>& respond);
  // A request with `slots`, from the daemon of `sender`. `respond` runs exactly once.
  void send_request(HostId sender, const storage_pb::Request& request,
                    const StorageReplyHandler& respond);

  static Content make_content(std::uint64_t generation, Content::Winner winner);

 private:
  template <typename Operation, typename Handler>
  void call_store(HostId sender, SlotStoreId store, Duration delay, const Operation& operation,
                  const Handler& respond);
  Content compare_and_write(const Key& key, const Content& change);

  Scheduler& scheduler_;
  Random& random_;
  WriteChecker& writes_;
  SimulatedNetwork network_;
  HostId witness_;
  std::size_t rollback_percent_ = 0;
  std::map<SlotStoreId, Duration> mark_delays_;
  std::map<HostId, TrueTime> stall_end_times_;
  std::map<Key, Content> slots_;
  std::map<HostId, std::uint64_t> erasure_counts_;
};

}  // namespace qfence

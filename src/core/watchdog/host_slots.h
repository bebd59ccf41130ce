#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "base/short_lease.h"

namespace qfence {

// To the writer of this incarnation's slot in `store`.
struct SlotWriterRequest {
  enum class Operation {
    kCreate,  // Leaves an existing slot unchanged.
    kProbe,   // A durable write that changes neither generation nor winner.
    kWin,     // Stores (generation, kAlive), but only over a lower generation.
  };

  std::uint64_t id = 0;  // Increases throughout one run of the watchdog.
  SlotStoreId store;
  Operation operation = Operation::kProbe;
  SlotGeneration generation;  // kWin.
};

// An answer may be late, duplicated or lost.
struct SlotWriterAnswer {
  enum class Winner { kNone, kAlive, kMarked };

  std::uint64_t id = 0;
  SlotStoreId store;
  std::optional<std::string> error;
  // Without an error: the durable content of the slot after the request.
  SlotGeneration generation;
  Winner winner = Winner::kNone;
};

// Schedules the requests to a host's slots, and knows whether each of them works.
class HostSlots {
 public:
  // A slot whose spec is unchanged keeps its state.
  void set_writers(const std::vector<SlotWriterSpec>& writers);
  // Asks each slot to store `generation` as alive, until end_win(). That includes a marked slot,
  // because one writer answers for all shards of the block service.
  void begin_win(SlotGeneration generation, MonotonicTime now);
  void end_win() { win_generation_.reset(); }
  // Returns whether `answer` belongs to a request to a current writer.
  bool handle_answer(const SlotWriterAnswer& answer, MonotonicTime now);
  // Expires the unanswered requests, and queues the due ones.
  void send_requests(bool may_create, MonotonicTime now);

  const std::vector<SlotWriterSpec>& get_writers() const { return writers_; }
  // Why some slot does not work, or has not been probed yet.
  std::optional<std::string> find_failure() const;
  std::optional<SlotStoreId> find_marked_store(SlotGeneration generation) const;
  std::optional<MonotonicTime> get_next_wakeup() const;
  std::vector<SlotWriterRequest> take_requests() { return std::exchange(requests_, {}); }

 private:
  struct Slot {
    std::uint64_t first_request_id = 0;
    std::optional<SlotWriterRequest> pending_request;
    MonotonicTime wakeup_time;  // The timeout of pending_request, or else the next request's time.
    bool may_be_missing = true;
    std::optional<std::string> failure = "its first write is pending";
    SlotGeneration marked_generation;
  };

  std::vector<SlotWriterSpec> writers_;
  std::vector<Slot> slots_;  // Parallel to writers_.
  std::optional<SlotGeneration> win_generation_;
  std::uint64_t next_request_id_ = 1;
  std::vector<SlotWriterRequest> requests_;
};

// For messages, such as "shard 0 of the block service".
std::string describe_slot_store(SlotStoreId store);

}  // namespace qfence

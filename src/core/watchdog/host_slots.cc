#include "core/watchdog/host_slots.h"

#include <fmt/format.h>

#include <algorithm>

namespace qfence {
namespace {

using Operation = SlotWriterRequest::Operation;

constexpr Duration kProbeInterval = 5s;
constexpr Duration kProbeRetryInterval = 500ms;
constexpr Duration kWinRetryInterval = 250ms;

Duration get_answer_timeout(Operation operation) { return operation == Operation::kWin ? 1s : 2s; }

}  // namespace

std::string describe_slot_store(SlotStoreId store) {
  return store.datastore == 0 ? fmt::format("shard {} of the block service", store.shard_index)
                              : fmt::format("datastore id {}", store.datastore);
}

void HostSlots::set_writers(const std::vector<SlotWriterSpec>& writers) {
  if (writers == writers_) {
    return;
  }
  std::vector<Slot> slots;
  for (const SlotWriterSpec& writer : writers) {
    const auto position = std::ranges::find(writers_, writer);
    slots.push_back(position == writers_.end() ? Slot{.first_request_id = next_request_id_}
                                               : slots_[position - writers_.begin()]);
  }
  slots_ = std::move(slots);
  writers_ = writers;
}

void HostSlots::begin_win(SlotGeneration generation, MonotonicTime now) {
  if (std::exchange(win_generation_, generation) == generation) {
    return;
  }
  for (Slot& slot : slots_) {
    slot.pending_request.reset();
    slot.wakeup_time = now;
  }
}

bool HostSlots::handle_answer(const SlotWriterAnswer& answer, MonotonicTime now) {
  const auto position = std::ranges::find(writers_, answer.store, &SlotWriterSpec::store);
  if (position == writers_.end()) {
    return false;
  }
  Slot& slot = slots_[position - writers_.begin()];
  if (answer.id < slot.first_request_id || answer.id >= next_request_id_) {
    return false;
  }
  if (!answer.error && answer.winner == SlotWriterAnswer::Winner::kMarked) {
    slot.marked_generation = std::max(slot.marked_generation, answer.generation);
  }
  if (!slot.pending_request || slot.pending_request->id != answer.id) {
    return true;
  }
  const Operation operation = std::exchange(slot.pending_request, {})->operation;
  slot.may_be_missing = answer.error.has_value();
  if (answer.error) {
    slot.failure = answer.error;
    slot.wakeup_time = now + (win_generation_ ? kWinRetryInterval : kProbeRetryInterval);
  } else if (operation == Operation::kCreate) {
    slot.wakeup_time = now;  // An existing slot was only read.
  } else {
    slot.failure.reset();
    slot.wakeup_time = now + (win_generation_ ? kProbeRetryInterval : kProbeInterval);
  }
  return true;
}

void HostSlots::send_requests(bool may_create, MonotonicTime now) {
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    Slot& slot = slots_[index];
    if (now < slot.wakeup_time) {
      continue;
    }
    if (slot.pending_request) {
      slot.failure =
          fmt::format("a write took over {} ms",
                      to_milliseconds(get_answer_timeout(slot.pending_request->operation)));
    }
    SlotWriterRequest request{.id = next_request_id_++, .store = writers_[index].store};
    if (win_generation_) {
      request.operation = Operation::kWin;
      request.generation = *win_generation_;
    } else if (slot.may_be_missing && may_create) {
      request.operation = Operation::kCreate;
    }
    slot.pending_request = request;
    slot.wakeup_time = now + get_answer_timeout(request.operation);
    requests_.push_back(request);
  }
}

std::optional<std::string> HostSlots::find_failure() const {
  for (std::size_t index = 0; index < slots_.size(); ++index) {
    if (const std::optional<std::string>& failure = slots_[index].failure) {
      return fmt::format("the slot on {}: {}", describe_slot_store(writers_[index].store),
                         *failure);
    }
  }
  return std::nullopt;
}

std::optional<SlotStoreId> HostSlots::find_marked_store(SlotGeneration generation) const {
  const auto position = std::ranges::find(slots_, generation, &Slot::marked_generation);
  return position == slots_.end() ? std::nullopt
                                  : std::optional(writers_[position - slots_.begin()].store);
}

std::optional<MonotonicTime> HostSlots::get_next_wakeup() const {
  if (slots_.empty()) {
    return std::nullopt;
  }
  return std::ranges::min_element(slots_, {}, &Slot::wakeup_time)->wakeup_time;
}

}  // namespace qfence

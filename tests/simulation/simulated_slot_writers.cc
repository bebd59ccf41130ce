#include "simulation/simulated_slot_writers.h"

#include "simulation/violation.h"

namespace qfence {
namespace {

using Content = SimulatedSlots::Content;

SlotWriterAnswer make_answer(const SlotWriterRequest& request, const Content& content) {
  using enum SlotWriterAnswer::Winner;
  return {.id = request.id,
          .store = request.store,
          .error = content.error().empty() ? std::nullopt : std::optional(content.error()),
          .generation = SlotGeneration(content.generation()),
          .winner = content.winner() == Content::ALIVE    ? kAlive
                    : content.winner() == Content::MARKED ? kMarked
                                                          : kNone};
}

}  // namespace

void SimulatedSlotWriters::set_alive(bool is_alive) {
  thread_.set_alive(is_alive);
  ++start_count_;
}

void SimulatedSlotWriters::set_writers(const std::vector<SlotWriterSpec>& writers) {
  keys_.clear();
  for (const SlotWriterSpec& writer : writers) {
    storage_pb::Request request;
    QFENCE_REQUIRE(request.ParseFromString(writer.request), "the request for {} is malformed",
                   describe_slot_store(writer.store));
    keys_[writer.store] = {{request.datastore(), request.shard_index()},
                           HostId(request.host()),
                           Incarnation(request.incarnation())};
  }
}

void SimulatedSlotWriters::crash_writers(Duration duration) {
  crash_end_time_ = std::max(crash_end_time_, environment_.get_time() + duration);
  set_alive(thread_.is_alive());
}

void SimulatedSlotWriters::send_request(const SlotWriterRequest& request) {
  using enum SlotWriterRequest::Operation;
  thread_.post_task(50us, [this, request, key = keys_.at(request.store)] {
    if (environment_.get_time() < crash_end_time_) {
      return handle_answer_({.id = request.id, .store = request.store, .error = "it has exited"});
    }
    environment_.slots.send_write(
        key, request.operation == kCreate,
        request.operation == kWin
            ? SimulatedSlots::make_content(request.generation.get_value(), Content::ALIVE)
            : Content(),
        [this, request, start_count = start_count_](const Content& content) {
          if (start_count == start_count_) {
            thread_.run_task(
                [this, answer = make_answer(request, content)] { handle_answer_(answer); });
          }
        });
  });
}

}  // namespace qfence

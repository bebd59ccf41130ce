#pragma once

#include <functional>
#include <map>
#include <vector>

#include "core/watchdog/host_slots.h"
#include "simulation/environment.h"

namespace qfence {

// The child processes through which one watchdog writes its slots.
class SimulatedSlotWriters {
 public:
  using AnswerHandler = std::function<void(const SlotWriterAnswer&)>;

  SimulatedSlotWriters(Environment& environment, AnswerHandler handle_answer)
      : environment_(environment),
        handle_answer_(std::move(handle_answer)),
        thread_(environment.scheduler, [] {}) {}

  // They follow the watchdog's process. Requests that they have sent still take effect.
  void set_alive(bool is_alive);
  void set_writers(const std::vector<SlotWriterSpec>& writers);
  void send_request(const SlotWriterRequest& request);

  // Requests and answers wait until the end.
  void hang_writers(Duration duration) { thread_.pause_for(duration); }
  // They exit at each start, so every request fails until the end.
  void crash_writers(Duration duration);

 private:
  Environment& environment_;
  AnswerHandler handle_answer_;
  SimulatedThread thread_;
  std::map<SlotStoreId, SimulatedSlots::Key> keys_;
  std::uint64_t start_count_ = 0;
  TrueTime crash_end_time_{};
};

}  // namespace qfence

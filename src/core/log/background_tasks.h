#pragma once

// Moves work whose duration grows with the state off the node's thread. A task is a pure function
// of copies, so the node decides the same whenever and wherever it runs.

#include <functional>
#include <memory>
#include <optional>
#include <type_traits>
#include <utility>
#include <vector>

namespace qfence {

// Work is estimated in bytes of domain XML that take as long to store. This much takes about 10 ms.
inline constexpr std::size_t kMaxStepWorkBytes = std::size_t{1} << 20;

// A task must not wait behind one of another kind.
enum class TaskKind { kEntry, kSnapshot, kPlan, kRecoveryPlan, kWithdrawal };
inline constexpr std::size_t kTaskKindCount = 5;

struct BackgroundTask {
  TaskKind kind = TaskKind::kEntry;
  std::function<void()> work;
  bool is_complete = false;  // For the node's thread only.

  // Also destroys the task's copies.
  void run() { std::exchange(work, {})(); }
};
using TaskPointer = std::shared_ptr<BackgroundTask>;

template <typename Value>
struct PendingResult {
  TaskPointer task;
  std::shared_ptr<std::optional<Value>> slot;

  // Null until the node has been told that the task is complete.
  Value* find_value() const { return task && task->is_complete ? &slot->value() : nullptr; }
};

class BackgroundTasks {
 public:
  explicit BackgroundTasks(std::size_t max_step_work_bytes = kMaxStepWorkBytes)
      : max_step_work_bytes_(max_step_work_bytes) {}

  std::size_t get_max_step_work_bytes() const { return max_step_work_bytes_; }
  bool fits_in_step(std::size_t work_bytes) const { return work_bytes <= max_step_work_bytes_; }

  // `compute` must refer to nothing that the node modifies.
  template <typename Function>
  PendingResult<std::invoke_result_t<Function>> start_task(TaskKind kind, Function compute) {
    auto slot = std::make_shared<std::optional<std::invoke_result_t<Function>>>();
    auto work = [slot, compute = std::move(compute)]() mutable { slot->emplace(compute()); };
    tasks_.push_back(std::make_shared<BackgroundTask>(BackgroundTask{kind, std::move(work)}));
    return {tasks_.back(), std::move(slot)};
  }

  // Destroying the last copy of a large state takes as long as copying its records.
  void destroy_in_background(auto value) {
    start_task(TaskKind::kSnapshot, [value = std::move(value)] { return true; });
  }

  std::vector<TaskPointer> take_tasks() { return std::exchange(tasks_, {}); }

 private:
  std::size_t max_step_work_bytes_;
  std::vector<TaskPointer> tasks_;
};

}  // namespace qfence

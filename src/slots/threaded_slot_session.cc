#include "slots/threaded_slot_session.h"

#include <atomic>
#include <mutex>
#include <utility>

#include "base/os/task_queue.h"
#include "base/os/threads.h"

namespace qfence {
namespace {

class ThreadedSlotSession final : public SlotSession {
 public:
  ThreadedSlotSession(std::function<Result<SlotExecutor>()> connect, bool retries_connection)
      : shared_(std::make_shared<SharedState>(std::move(connect))),
        is_connecting_(retries_connection) {}
  ThreadedSlotSession(const ThreadedSlotSession&) = delete;
  ~ThreadedSlotSession() override {
    shared_->is_closed = true;
    // The shutdown of a client can block. Copies of the function share the one reference.
    run_detached([reference = std::make_shared<decltype(shared_)>(std::move(shared_))] {
      reference->reset();
    });
  }

  void send_request(std::uint64_t id, const std::vector<SlotOperation>& operations) override {
    run_detached([this, shared = shared_, id, operations] {
      const Result<SlotExecutor>& executor = shared->get_executor();
      if (shared->is_closed) {
        return;
      }
      shared->tasks.post_task([this] { is_connecting_ = false; });
      Result<SlotValues> values =
          executor.and_then([&](const SlotExecutor& execute) { return execute(operations); });
      shared->tasks.post_task(
          [this, id, values = std::move(values)] { results_.emplace_back(id, values); });
    });
  }

  int get_descriptor() const override { return shared_->tasks.get_descriptor(); }

  // After any error a new client is needed: it reads its credentials and looks the store up again.
  Status transfer_data(Replies& replies) override {
    shared_->tasks.run_tasks();
    Status status;
    for (auto& [id, values] : std::exchange(results_, {})) {
      if (!values) {
        status = tl::unexpected(values.error());
      }
      if (values || values.error().code != ErrorCode::kSystem) {
        replies.emplace_back(id, std::move(values));
      }
    }
    return status;
  }

  bool is_connecting() const override { return is_connecting_; }

 private:
  struct SharedState {
    explicit SharedState(std::function<Result<SlotExecutor>()> connect)
        : connect(std::move(connect)) {}

    const Result<SlotExecutor>& get_executor() {
      std::call_once(connection_flag, [this] { executor = connect(); });
      return executor;
    }

    const std::function<Result<SlotExecutor>()> connect;
    std::once_flag connection_flag;
    Result<SlotExecutor> executor;
    std::atomic<bool> is_closed = false;
    TaskQueue tasks;  // Only transfer_data() runs them, so they may refer to the session.
  };

  static void run_detached(std::function<void()> body) {
    start_thread("slot", std::move(body)).detach();
  }

  std::shared_ptr<SharedState> shared_;
  bool is_connecting_;
  Replies results_;
};

}  // namespace

std::unique_ptr<SlotSession> make_threaded_slot_session(
    std::function<Result<SlotExecutor>()> connect, bool retries_connection) {
  return std::make_unique<ThreadedSlotSession>(std::move(connect), retries_connection);
}

}  // namespace qfence

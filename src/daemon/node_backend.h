#pragma once

#include <atomic>
#include <mutex>
#include <unordered_map>

#include "base/os/clock.h"
#include "base/os/task_queue.h"
#include "daemon/api/api_backend.h"

namespace qfence {

// Connects the API thread to the node, which only the thread that runs node_tasks may modify.
// The state is copied on demand, because applying an entry duplicates each record that a copy
// shares.
class NodeBackend : public ApiBackend {
 public:
  NodeBackend(HostId self, Node& node, TaskQueue& node_tasks);

  // Thread-safe. The callbacks run on the node thread.
  void submit_observed_change(ChangeRequest request, ChangeCallback done) override;
  void submit_read(StatusCallback done) override;
  void accept_bare_majority(StatusCallback done) override;
  void read_uncommitted_state(std::function<void(UncommittedState)> done) override;
  std::shared_ptr<const ClusterState> get_local_state() override;
  LocalView get_local_view() override;
  std::int64_t read_wall_time_ms() const override {
    return to_milliseconds(read_clock(CLOCK_REALTIME));
  }
  Duration get_main_loop_stall() const override { return main_loop_stall_; }
  void publish_main_loop_stall(Duration stall) { main_loop_stall_ = stall; }

  // The remaining methods are for the node thread.
  // Calls Node::take_output, the only function that changes the state, and publishes the status.
  NodeOutput take_node_output(MonotonicTime now, std::int64_t wall_time_ms);
  void complete_requests(const NodeOutput& output);
  void publish_lease_report(std::shared_ptr<const LeaseReport> report,
                            std::vector<std::uint8_t> link_masks);
  void publish_watchdog_status(const WatchdogStatus& status);
  // Its `state` is the node's own, not a copy.
  const LocalView& get_published_view() const { return view_; }
  void discard_requests() { callbacks_.clear(); }

 private:
  RequestId register_callback(ChangeCallback done);

  Node& node_;
  TaskQueue& node_tasks_;
  RequestId last_request_id_;
  std::unordered_map<RequestId, ChangeCallback> callbacks_;
  std::mutex view_mutex_;  // Also guards the node's state. Never held during I/O.
  LocalView view_;
  std::atomic<Duration> main_loop_stall_{};
};

}  // namespace qfence

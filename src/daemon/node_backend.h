#pragma once

#include <mutex>
#include <unordered_map>

#include "api/api_backend.h"
#include "system/task_queue.h"

namespace qfence {

// Connects the API thread to the node, which only the thread that runs node_tasks may touch.
class NodeBackend : public ApiBackend {
 public:
  NodeBackend(HostId self, Node& node, TaskQueue& node_tasks);

  // Thread-safe. The callbacks run on the node thread.
  void submit_change(ChangeRequest request, RevisionCallback done) override;
  void submit_read(StatusCallback done) override;
  void accept_bare_majority(StatusCallback done) override;
  std::shared_ptr<const ClusterState> get_local_state() override;
  LocalView get_local_view() override;

  // The remaining methods are for the node thread.
  // Publishes the node's state and status, then completes the output's requests.
  void publish_output(const NodeOutput& output, MonotonicTime now);
  void publish_lease_report(std::shared_ptr<const LeaseReport> report,
                            std::vector<std::uint8_t> link_masks);
  void publish_watchdog_status(const WatchdogStatus& status);
  const LocalView& get_published_view() const { return view_; }
  void discard_requests() { callbacks_.clear(); }

 private:
  RequestId register_callback(RevisionCallback done);

  Node& node_;
  TaskQueue& node_tasks_;
  RequestId last_request_id_;
  std::unordered_map<RequestId, RevisionCallback> callbacks_;
  std::mutex view_mutex_;
  LocalView view_;
};

}  // namespace qfence

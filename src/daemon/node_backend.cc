#include "daemon/node_backend.h"

#include "base/os/clock.h"
#include "core/routing/request_compression.h"

namespace qfence {

NodeBackend::NodeBackend(HostId self, Node& node, TaskQueue& node_tasks)
    : node_(node),
      node_tasks_(node_tasks),
      view_{.state = {std::shared_ptr<void>(), &node.get_state()}, .self = self} {}

void NodeBackend::submit_observed_change(ChangeRequest request, ChangeCallback done) {
  if (request.command.has_apply_vms()) {
    compress_large_inventory(*get_local_state(), request);
  }
  node_tasks_.post_task([this, request = std::move(request), done = std::move(done)]() mutable {
    node_.submit_change(register_callback(std::move(done)), std::move(request),
                        read_monotonic_time());
  });
}

void NodeBackend::submit_read(StatusCallback done) {
  ChangeCallback callback = [done = std::move(done)](const Result<LogIndex>& revision,
                                                     const AppliedChangePointer&) {
    done(revision.map([](LogIndex) {}));
  };
  node_tasks_.post_task([this, callback = std::move(callback)]() mutable {
    node_.submit_read(register_callback(std::move(callback)), read_monotonic_time());
  });
}

void NodeBackend::accept_bare_majority(StatusCallback done) {
  node_tasks_.post_task(
      [this, done = std::move(done)] { done(node_.accept_bare_majority(read_monotonic_time())); });
}

void NodeBackend::read_uncommitted_state(std::function<void(UncommittedState)> done) {
  node_tasks_.post_task([this, done = std::move(done)] {
    const std::lock_guard lock(view_mutex_);
    done(node_.compute_uncommitted_state());
  });
}

std::shared_ptr<const ClusterState> NodeBackend::get_local_state() {
  const std::lock_guard lock(view_mutex_);
  return std::make_shared<const ClusterState>(*view_.state);
}

LocalView NodeBackend::get_local_view() {
  const std::lock_guard lock(view_mutex_);
  LocalView view = view_;
  view.state = std::make_shared<const ClusterState>(*view_.state);
  return view;
}

NodeOutput NodeBackend::take_node_output(MonotonicTime now, std::int64_t wall_time_ms) {
  const std::lock_guard lock(view_mutex_);
  NodeOutput output = node_.take_output(now, wall_time_ms);
  view_.node = node_.get_status();
  view_.cluster_time_ms = node_.get_cluster_time_ms(now);
  return output;
}

void NodeBackend::complete_requests(const NodeOutput& output) {
  for (const RequestOutcome& outcome : output.outcomes) {
    callbacks_.extract(outcome.id)
        .mapped()(outcome.status.map([&] { return outcome.revision; }), outcome.change);
  }
}

void NodeBackend::publish_lease_report(std::shared_ptr<const LeaseReport> report,
                                       std::vector<std::uint8_t> link_masks) {
  for (std::size_t index = 0; index < std::min(link_masks.size(), report->hosts.size()); ++index) {
    if (report->hosts[index].is_unreachable) {
      link_masks[index] = 0;
    }
  }
  const std::lock_guard lock(view_mutex_);
  view_.lease = std::move(report);
  view_.link_masks = std::move(link_masks);
}

void NodeBackend::publish_watchdog_status(const WatchdogStatus& status) {
  const std::lock_guard lock(view_mutex_);
  // HostRuntime reports the default status while no watchdog is connected.
  view_.watchdog = status == WatchdogStatus() ? std::nullopt : std::optional(status);
}

RequestId NodeBackend::register_callback(ChangeCallback done) {
  last_request_id_ = last_request_id_.get_next();
  callbacks_.emplace(last_request_id_, std::move(done));
  return last_request_id_;
}

}  // namespace qfence

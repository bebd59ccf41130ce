#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "core/node/node.h"

namespace qfence {

// What one host knows without asking another; possibly stale. No pointer is null.
struct LocalView {
  std::shared_ptr<const ClusterState> state = std::make_shared<const ClusterState>();
  HostId self;
  NodeStatus node;
  std::int64_t cluster_time_ms = 0;  // Node::get_cluster_time_ms.
  std::shared_ptr<const LeaseReport> lease = std::make_shared<const LeaseReport>();
  std::optional<WatchdogStatus> watchdog;  // Empty while the watchdog is not connected.
  // Indexed by HostId. Bit i is set if a datagram of that host recently arrived on link i.
  std::vector<std::uint8_t> link_masks;
};

// The daemon's side of the API. Each function is called on the API thread and must not block.
// Each callback must be called exactly once, on any thread, unless the ApiServer has been stopped.
class ApiBackend {
 public:
  using RevisionCallback = std::function<void(Result<LogIndex>)>;
  // The second argument is set after the success of a request with is_observed.
  using ChangeCallback = std::function<void(Result<LogIndex>, const AppliedChangePointer&)>;
  using StatusCallback = std::function<void(Status)>;

  virtual ~ApiBackend() = default;

  virtual void submit_observed_change(ChangeRequest request, ChangeCallback done) = 0;
  void submit_change(ChangeRequest request, RevisionCallback done) {
    submit_observed_change(
        std::move(request),
        [done = std::move(done)](const Result<LogIndex>& revision, const AppliedChangePointer&) {
          done(revision);
        });
  }
  // After a success, get_local_state() and get_local_view() are linearizable for this read.
  virtual void submit_read(StatusCallback done) = 0;
  virtual void accept_bare_majority(StatusCallback done) = 0;
  virtual void read_uncommitted_state(std::function<void(UncommittedState)> done) = 0;

  // Called for every request, so it must cost O(1).
  virtual std::shared_ptr<const ClusterState> get_local_state() = 0;
  virtual LocalView get_local_view() = 0;
  // This host's own clock, which also advances while the state does not.
  virtual std::int64_t read_wall_time_ms() const = 0;
  // How long the main loop has not run. It does not block while that loop hangs.
  virtual Duration get_main_loop_stall() const { return {}; }
};

}  // namespace qfence

#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/agent/image_inspector.h"
#include "core/agent/supervisor_messages.h"
#include "core/storage/image_resolution.h"

namespace qfence {

// What the supervisor of one instance may learn.
struct ImageProgress {
  std::optional<supervisor_pb::Response> verdict;  // See SupervisorDirectives.image_verdict.
  std::vector<supervisor_pb::Response> responses;
};

struct [[nodiscard]] ImageAgentOutput {
  std::vector<storage_pb::Request> requests;
  std::vector<cluster_pb::Command> reports;  // The caller repeats them until they are absent.
  std::map<VmId, ImageProgress> progress;
  MonotonicTime next_wakeup = MonotonicTime::max();
};

// Invariant: QEMU opens an image for writing only if the committed state assigns it to that VM, and
// the storage holds no newer label for it.
//
// Resolves the images of this host's instances, claims them, and keeps their labels current. Images
// that the state already assigns to a VM need no commit. Level-triggered, so a new agent continues
// from the state and the watchdog's reports. Performs no I/O and reads no clock.
class ImageAgent {
 public:
  // Returns the latest report of that instance, or null.
  using ReportFinder = std::function<const InstanceReport*(VmId, Epoch)>;

  // Returns whether `reply` answers a request of this class.
  bool handle_reply(const storage_pb::Reply& reply);
  // Returns whether take_output() is due, although no VM of this host may have changed.
  bool handle_applied_entry(const ClusterState& state, const ApplyResult& result) {
    return inspector_.handle_applied_entry(state, result);
  }
  // The launch of deferred_vms has yet to be permitted.
  ImageAgentOutput take_output(const ClusterState& state, const Host& host,
                               const ReportFinder& find_report, const std::set<VmId>& deferred_vms,
                               MonotonicTime now);

 private:
  // Above the ids of DatastoreAgent, and below those of SlotExecutor and ClaimGuard.
  static constexpr std::uint64_t kFirstRequestId = std::uint64_t{1} << 61;

  struct Instance {
    Epoch epoch;
    // What `images` were resolved for.
    SpecPointer spec;
    std::tuple<std::uint64_t, std::uint32_t, DatastoreId> context;
    bool is_provisional = false;  // They are resolved again once the guest runs.
    ImageResolution images;
    bool is_claimed = false;
    std::uint64_t launch_sweep = 0;  // The inspector's sweep that precedes the verdict.
    ImageResolution former_images;
    std::set<std::string> previous_top_sources;
    std::optional<MonotonicTime> label_deadline;  // Set once the labels are requested.
    bool is_switching = false;                    // The requested labels say so.
    std::uint64_t request_id = 0;
    std::uint64_t request_sweep = 0;
    ImageResolution requested_images;
    ImageProgress progress;
  };
  class Reconciliation;

  std::map<VmId, Instance> instances_;
  ImageInspector inspector_;
  std::uint64_t last_request_id_ = kFirstRequestId;
};

}  // namespace qfence

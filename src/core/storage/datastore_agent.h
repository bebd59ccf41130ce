#pragma once

#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "base/time.h"
#include "core/state/cluster_state.h"
#include "core/storage/storage_helper.pb.h"

namespace qfence {

struct [[nodiscard]] DatastoreAgentOutput {
  std::vector<storage_pb::Request> requests;
  // The caller repeats them until they are absent.
  std::vector<cluster_pb::Command> reports;
  MonotonicTime next_wakeup = MonotonicTime::max();
};

// Returns a request without an id or a kind.
storage_pb::Request make_storage_request(const ClusterState& state, const Host& host,
                                         const Datastore& datastore);
// Adds the extents of an incarnation on the slot volume that request.host() reaches.
void add_slot_extents(const ClusterState& state, HostId host, Incarnation incarnation,
                      storage_pb::Request& request);
// Sets the fields by which a probe recognizes this cluster's claim, and its loss.
void set_claim_fields(const ClusterState& state, const Datastore& datastore,
                      storage_pb::Request::Probe& probe);

// One host's work on datastores: probes them, inspects its instances, and carries out the storage
// fences of revoked hosts. Performs no I/O and reads no clock. Not thread-safe.
class DatastoreAgent {
 public:
  void handle_reply(storage_pb::Reply reply);
  // The datastores that another cluster has taken over, by their latest probes.
  std::vector<DatastoreId> list_lost_claims() const;
  // `host` is this host's online incarnation. running_vms are those whose instance with Vm::epoch
  // has opened its disks. `state` is committed, so a fence follows its Revoke.
  DatastoreAgentOutput take_output(const ClusterState& state, const Host& host, HostId leader,
                                   const std::vector<VmId>& running_vms, MonotonicTime now);

 private:
  // A request that is repeated until the committed state reflects its result.
  struct Task {
    std::uint64_t request_id = 0;            // Set while a reply is outstanding.
    std::optional<storage_pb::Reply> reply;  // The latest one.
    MonotonicTime first_time;
    MonotonicTime request_time;  // Of the latest request.
    MonotonicTime next_time;
    // Probes count rounds, not time, so that a pause of the daemon is not mistaken for a loss.
    int missed_round_count = 0;
    bool has_helper_succeeded = false;  // Since the helper's start.
    // The Attachment.version that this task's request for is_registering replaces.
    std::optional<std::uint64_t> registration_version;
    // is_registering was set before this task began, as by a daemon that has since died.
    bool has_inherited_registration = false;
    // Datastore::loss_count at the beginning of the latest probe, and of that of `reply`.
    std::uint64_t request_loss_count = 0;
    std::uint64_t reply_loss_count = 0;
    bool is_needed = true;
  };
  enum class TaskKind { kProbe, kInspect, kFence };
  // The two numbers are, for kProbe, the definition's hash and the incarnation; for kInspect, the
  // VM and a hash of its instance; for kFence, the revoked host and a hash of its incarnation and
  // step.
  using TaskKey = std::tuple<TaskKind, DatastoreId, std::uint64_t, std::uint64_t>;
  struct Round {
    const ClusterState& state;
    const Host& host;
    MonotonicTime now;
    DatastoreAgentOutput output;

    cluster_pb::ReportDatastore& add_report(const Datastore& datastore);
  };

  // A new task sends its first request at first_time.
  Task& get_task(const TaskKey& key, MonotonicTime first_time);
  // Returns a new request for the caller to complete, or nullptr if none is due.
  storage_pb::Request* start_request(Round& round, const Datastore& datastore, Task& task,
                                     Duration interval);
  void run_probe(Round& round, const Datastore& datastore);
  void run_inspection(Round& round, const Datastore& datastore, const Vm& vm);
  void run_fence(Round& round, const Datastore& datastore, const cluster_pb::StorageFence& fence,
                 Duration delay);
  void erase_unneeded_tasks(Round& round);

  std::map<TaskKey, Task> tasks_;
  std::uint64_t last_request_id_ = 0;
};

}  // namespace qfence

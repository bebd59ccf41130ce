#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/result.h"
#include "core/state/cluster.pb.h"
#include "core/state/host.h"
#include "core/state/incident.pb.h"
#include "core/state/vm.h"

namespace qfence {

class ClusterState;

using HostFailurePointer = CopyOnWrite<cluster_pb::HostFailure>;
// The failures of the hosts that failed together, in the order of their revocations. Never empty.
using Incident = std::span<const HostFailurePointer>;

inline bool is_fence(const cluster_pb::HostFailure& failure) {
  return failure.kind() == cluster_pb::HostFailure::FENCE;
}
// A planned outage is recorded, but affects no decision and no alert.
inline bool is_planned(const cluster_pb::HostFailure& failure) {
  return failure.kind() == cluster_pb::HostFailure::DRAIN ||
         failure.kind() == cluster_pb::HostFailure::SHUTDOWN;
}
// Each time of `row` counts from this cluster time.
inline std::int64_t get_fault_time_ms(const cluster_pb::HostFailure& failure,
                                      const cluster_pb::AffectedVm& row) {
  return failure.fault_time_ms() + row.fault_delay_ms();
}

// The latest host failures. Beyond any of these limits, the oldest incident is evicted unless it is
// the only one.
class IncidentLog {
 public:
  static constexpr std::size_t kMaxIncidentCount = 100;
  static constexpr std::size_t kMaxFailureCount = 2000;
  static constexpr std::size_t kMaxVmCount = 20'000;

  // Assigns the ids, and returns failure.id. The failure belongs to the latest incident if its
  // revocation, or with compares_faults its fault, is within grouping_window_ms of that incident's
  // first one. Planned ones instead continue a recent planned incident.
  std::uint64_t add_failure(cluster_pb::HostFailure failure, std::int64_t grouping_window_ms,
                            bool compares_faults = false);
  // The latest record of this kind and host if it is_open(), or nullptr.
  cluster_pb::HostFailure* find_open_failure(const Host& host, cluster_pb::HostFailure::Kind kind,
                                             std::int64_t now_ms);
  // The record of the fence of host.incarnation, or nullptr.
  cluster_pb::HostFailure* find_mutable_failure(const Host& host);
  void mark_host_removed(const Host& host);
  // Ends the VM's downtime in vm.failure_id and in each earlier failure that it was still down
  // from.
  void record_outcome(Vm& vm, const Host* recovery_host, const ClusterState& state);
  // Dates the release and the start of a VM that is still down.
  void record_progress(const Vm& vm, std::int64_t now_ms);
  // Updates the service of each failure after which `vm` has run but not been ready.
  void record_service(Vm& vm, const ClusterState& state);
  // Replaces the failure with its id, or appends it.
  Status restore_failure(const cluster_pb::HostFailure& failure);
  void remove_oldest_failures(std::size_t count);

  const std::vector<HostFailurePointer>& get_failures() const { return *failures_; }
  // Of the earliest recorded failure from which `vm` has not recovered, except planned ones.
  std::optional<std::int64_t> find_fault_time_ms(const Vm& vm) const;
  bool is_planned_failure(std::uint64_t id) const;  // False if it is no longer recorded.
  // Only a running VM enters a planned failure, so no unplanned one can precede that.
  bool is_down_after_fault(const Vm& vm) const {
    return vm.failure_id != 0 && !is_planned_failure(vm.failure_id);
  }
  // Returns nullptr if that incarnation's failure is not recorded.
  const cluster_pb::HostFailure* find_failure(const Host& host, Incarnation incarnation) const;
  std::vector<Incident> list_incidents() const;  // Oldest first.

 private:
  // The range of indexes outside which no failure awaits the readiness of `vm`.
  std::pair<std::size_t, std::size_t> find_unready_failures(const Vm& vm,
                                                            const ClusterState& state) const;
  // The index of failure `id` in failures_, and that of `vm` in it if the VM is still DOWN there.
  std::optional<std::pair<std::size_t, int>> find_down_row(std::uint64_t id, VmId vm) const;
  bool continues_latest_incident(const cluster_pb::HostFailure& failure,
                                 std::int64_t grouping_window_ms, bool compares_faults) const;
  void evict_old_incidents();

  CopyOnWrite<std::vector<HostFailurePointer>> failures_;  // Ascending by id, without gaps.
};

class Transaction;

// Returns the index of `vm` in failure.vms(), or -1.
int find_row(const cluster_pb::HostFailure& failure, VmId vm);

// Whether the VM has run again, and is still expected to become ready.
inline bool is_service_pending(cluster_pb::AffectedVm::Service service) {
  return service == cluster_pb::AffectedVm::BOOTING || service == cluster_pb::AffectedVm::NOT_READY;
}

// Whether a record other than a fence's takes further VMs: it is recent, and one of its VMs has not
// recovered, or has only just.
bool is_open(const cluster_pb::HostFailure& failure, std::int64_t now_ms);

// Whether the wall clock has advanced further than cluster time since the fault. Cluster time stops
// while all hosts are down.
bool has_clock_gap(const ClusterState& state, const cluster_pb::HostFailure& failure);

// Adds the host, which is being revoked, and its enabled VMs to an incident.
void record_host_failure(Transaction& transaction, const Host& host,
                         std::int64_t time_since_fault_ms);
// Adds a VM that has stopped running on `host`, or has been told to, to an incident, if its cause
// is a drain, a shutdown, or the loss of storage or of a service link. Needs feature version 3.
void record_vm_outage(Transaction& transaction, Vm& vm, const Host& host);
// Dates the host's fault from its first Fenced.
void record_host_fence(Transaction& transaction, const Host& host,
                       const cluster_pb::Fenced& command);
// Call after each change of a VM that has a failure_id or an unready_failure_id.
void update_incidents(Transaction& transaction, Vm& vm);

}  // namespace qfence

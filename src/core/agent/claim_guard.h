#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "core/agent/host_agent.h"

namespace qfence {

// Kills this host's guests on a datastore that another cluster has taken over, while HostAgent
// probes nothing: while the host is frozen, and until a leader has confirmed the state after the
// daemon's start. The guests of a disarmed host, or of one that renews its lease, run all that
// time. Performs no I/O and reads no clock.
class ClaimGuard {
 public:
  // Returns the result of the host's whole log. It is only trusted to name datastores and their
  // guests: a probe changes nothing, and a kill needs a successor's claim.
  using StateSource = std::function<std::shared_ptr<const ClusterState>()>;

  void handle_storage_reply(const storage_pb::Reply& reply);
  // Makes the first probe due at `now`. Has no effect after that probe.
  void expedite_first_probe(MonotonicTime now) { probe_time_ = state_ ? probe_time_ : now; }
  HostAgentOutput take_output(const StateSource& read_state, HostId self,
                              const WatchdogStatus& watchdog, MonotonicTime now);
  MonotonicTime get_next_wakeup() const { return probe_time_; }
  // Forgets everything, and returns the requests that end its storage helpers.
  std::vector<storage_pb::Request> end_probes();

 private:
  struct Probe {
    bool is_pending = false;
    bool is_claim_lost = false;
  };

  void kill_guests(HostId self, DatastoreId datastore, HostAgentOutput& output) const;

  std::shared_ptr<const ClusterState> state_;
  std::map<DatastoreId, Probe> probes_;
  MonotonicTime probe_time_ = MonotonicTime::max();
};

}  // namespace qfence

#pragma once

#include <map>
#include <set>

#include "core/storage/storage_helper.pb.h"
#include "simulation/simulated_cluster.h"

namespace qfence {

enum class IscsiTargetKind {
  kLio,       // A reinstatement waits for the commands of the old session.
  kUnfitLio,  // It does not, so the datastore has fast_fence=false.
  kOther,     // Neither does it, and the unit has another vendor's id.
};

// The sessions and the slot volume of a SimulatedStorage, with the helpers' part of the fast fence.
class SimulatedIscsiTarget {
 public:
  SimulatedIscsiTarget(SimulatedCluster& cluster, IscsiTargetKind kind)
      : cluster_(cluster), kind_(kind) {}

  // The host writes on a registered session that it does not report.
  void add_unknown_session(HostId host) { unknown_session_hosts_.insert(host); }

  // Call when a daemon sends the request.
  void check_request(const storage_pb::Request& request);
  void answer_probe(const storage_pb::Request& request, storage_pb::Reply& reply);
  // Returns whether each command of the fenced host has ended.
  bool reinstate_sessions(const cluster_pb::StorageFence& fence, bool is_registered,
                          storage_pb::Reply& reply);

 private:
  using ExtentOwner = std::tuple<std::uint64_t, std::uint64_t, std::uint64_t>;

  void check_extents();

  SimulatedCluster& cluster_;
  IscsiTargetKind kind_;
  std::set<HostId> unknown_session_hosts_;
  std::map<std::uint64_t, ExtentOwner> extent_owners_;  // By index.
  std::map<ExtentOwner, std::uint64_t> extent_indexes_;
};

}  // namespace qfence

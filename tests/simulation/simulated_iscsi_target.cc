#include "simulation/simulated_iscsi_target.h"

#include "base/instrumentation.h"
#include "core/state/datastores/iscsi_fence.h"
#include "core/state/datastores/storage_access.h"
#include "simulation/violation.h"

namespace qfence {
namespace {

constexpr std::uint64_t kPathIsid = 1;
constexpr std::uint64_t kUnknownIsid = 2;

}  // namespace

void SimulatedIscsiTarget::check_request(const storage_pb::Request& request) {
  const cluster_pb::StorageFence& fence = request.fence();
  if (fence.iscsi_sessions().empty()) {
    return;
  }
  const Host* host = cluster_.get_state().find_host(HostId(fence.host()));
  const bool is_online =
      host->state == HostState::kOnline && host->incarnation == Incarnation(fence.incarnation());
  // Only the rejoined host itself is sure to know of its Join.
  QFENCE_REQUIRE(!is_online && request.host() != fence.host(),
                 "cascade: a fence reinstates the sessions of live host {}", fence.host());
}

void SimulatedIscsiTarget::answer_probe(const storage_pb::Request& request,
                                        storage_pb::Reply& reply) {
  reply.set_claim_token(kind_ == IscsiTargetKind::kOther ? "naa.6020000" : "naa.6001405");
  if (request.probe().lists_iscsi_sessions()) {
    cluster_pb::IscsiSession& session = *reply.add_iscsi_sessions();
    session.set_initiator(std::to_string(request.host()));
    session.set_isid(kPathIsid);
    session.set_role(cluster_pb::IscsiSession::PATH);
  }
  reply.mutable_slot_volume()->set_location("slots");
  reply.mutable_slot_volume()->set_extent_count(8191);
  reply.mutable_slot_volume()->set_is_ready(request.slot_volume() != 0);
  check_extents();
}

bool SimulatedIscsiTarget::reinstate_sessions(const cluster_pb::StorageFence& fence,
                                              bool is_registered, storage_pb::Reply& reply) {
  const bool has_unknown_session = unknown_session_hosts_.contains(HostId(fence.host()));
  // A refused login, as for a missing CHAP secret.
  if (fence.iscsi_sessions().empty() || cluster_.get_environment().random.draw_percent(15)) {
    return false;
  }
  std::vector<ScsiRegistration> registrations;
  for (const std::uint64_t isid : {kPathIsid, kUnknownIsid}) {
    if (is_registered && (isid == kPathIsid || has_unknown_session)) {
      registrations.push_back({.initiator = std::to_string(fence.host()), .isid = isid});
    }
  }
  if (compare_iscsi_sessions(fence.iscsi_sessions(), registrations)) {
    QFENCE_PROBE("iscsi_sessions_reinstated");
    reply.set_are_sessions_reinstated(true);
  }
  return kind_ == IscsiTargetKind::kLio && !has_unknown_session;
}

// A write can be delayed indefinitely, so each of these mappings must never change.
void SimulatedIscsiTarget::check_extents() {
  for (const cluster_pb::SlotVolume& volume : get_datastores(cluster_.get_state()).slot_volumes) {
    for (const cluster_pb::SlotExtent& extent : volume.extents()) {
      const ExtentOwner owner{extent.host(), extent.incarnation(), extent.range()};
      QFENCE_REQUIRE(extent_owners_.try_emplace(extent.index(), owner).first->second == owner,
                     "P2: slot extent {} is assigned twice", extent.index());
      QFENCE_REQUIRE(
          extent_indexes_.try_emplace(owner, extent.index()).first->second == extent.index(),
          "P2: range {} of host {} has two slot extents", extent.range(), extent.host());
    }
  }
}

}  // namespace qfence

#pragma once

// The fast fence on iSCSI. LIO executes the commands that it accepted before a preemption, but it
// completes a login that reinstates a session (RFC 7143, 6.3.5) only after that session's commands
// have ended. spec/iscsi_fence.pml is the model.
//
// Invariant: the drain time is skipped only if each session that could write was reinstated after
// the preemption. A login with a wrong ISID succeeds at once, so a host commits its sessions before
// it registers them, and the fencer compares them with the unit's registrations.

#include <span>

#include "core/state/cluster_state.h"

namespace qfence {

using IscsiSessions = google::protobuf::RepeatedPtrField<cluster_pb::IscsiSession>;

// The sessions of an incarnation are never removed. With this many, the list may be incomplete.
inline constexpr int kMaxIscsiSessionCount = 64;

// An element of the response to READ FULL STATUS.
struct ScsiRegistration {
  std::uint64_t key = 0;
  std::string initiator;  // Empty unless the transport is iSCSI.
  std::optional<std::uint64_t> isid;
};

// Ignores their roles.
bool is_same_session(const cluster_pb::IscsiSession& left, const cluster_pb::IscsiSession& right);
// Adds the missing `sessions` to `known`, and replaces the role SPARE.
void merge_iscsi_sessions(const IscsiSessions& sessions, IscsiSessions& known);
// Fails if a registration has no session of its own, or if a session with the role PATH has none.
Status compare_iscsi_sessions(const IscsiSessions& sessions,
                              std::span<const ScsiRegistration> registrations);

// Fails with the reason why a fence of `host` would not reinstate its sessions.
Status check_fast_fence(const Datastore& datastore, HostId host);
// Whether the drain time would follow the storage fence of the current instance of `vm`.
bool has_drain_after_fence(const ClusterState& state, const Vm& vm);

}  // namespace qfence

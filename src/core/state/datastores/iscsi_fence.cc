#include "core/state/datastores/iscsi_fence.h"

#include <algorithm>

#include "base/text.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/datastores/storage_fence.h"

namespace qfence {

using cluster_pb::IscsiSession;

bool is_same_session(const IscsiSession& left, const IscsiSession& right) {
  return left.initiator() == right.initiator() && left.isid() == right.isid() &&
         left.target() == right.target() && left.portal_group() == right.portal_group();
}

void merge_iscsi_sessions(const IscsiSessions& sessions, IscsiSessions& known) {
  for (const IscsiSession& session : sessions) {
    const auto match = std::ranges::find_if(known, std::bind_front(is_same_session, session));
    if (match == known.end() && known.size() < kMaxIscsiSessionCount) {
      *known.Add() = session;
    } else if (match != known.end() && match->role() < session.role()) {
      match->set_role(session.role());
    }
  }
}

Status compare_iscsi_sessions(const IscsiSessions& sessions,
                              std::span<const ScsiRegistration> registrations) {
  std::vector<IscsiSession> unmatched(sessions.begin(), sessions.end());
  std::ranges::stable_sort(unmatched, std::greater(), &IscsiSession::role);
  for (const ScsiRegistration& registration : registrations) {
    const auto match = std::ranges::find_if(unmatched, [&](const IscsiSession& session) {
      return session.initiator() == registration.initiator && session.isid() == registration.isid;
    });
    if (match == unmatched.end()) {
      return make_error(ErrorCode::kConflict,
                        "the unit lists a session that was not committed: initiator \"{}\", ISID "
                        "{:012x}",
                        sanitize_text(registration.initiator), registration.isid.value_or(0));
    }
    unmatched.erase(match);
  }
  if (!unmatched.empty() && unmatched.front().role() == IscsiSession::PATH) {
    return make_error(ErrorCode::kConflict, "the unit lists no registration of ISID {:012x}",
                      unmatched.front().isid());
  }
  return {};
}

Status check_fast_fence(const Datastore& datastore, HostId host) {
  const cluster_pb::Attachment& attachment = datastore.get_attachment(host);
  const auto make_reason = [](std::string_view text) {
    return make_error(ErrorCode::kConflict, "{}", text);
  };
  if (datastore.spec.type() != cluster_pb::DatastoreSpec::SCSI || !datastore.spec.fencing()) {
    return make_reason("the datastore has fencing=false");
  }
  if (!is_lio_unit(datastore)) {
    return make_reason("only Linux's LIO target is known to wait for a reinstated session");
  }
  if (datastore.spec.has_fast_fence() && !datastore.spec.fast_fence()) {
    return make_reason("the datastore has fast_fence=false");
  }
  if (!attachment.iscsi_error().empty()) {
    return make_reason(attachment.iscsi_error());
  }
  if (attachment.iscsi_sessions_size() >= kMaxIscsiSessionCount) {
    return make_reason("it has had too many iSCSI sessions since it joined");
  }
  return attachment.iscsi_sessions().empty()
             ? make_reason("its iSCSI sessions are not committed, which needs feature version 3")
             : Status();
}

bool has_drain_after_fence(const ClusterState& state, const Vm& vm) {
  const DatastoreTable& table = get_datastores(state);
  return std::ranges::any_of(table.get_vm_datastores(vm.id).current, [&](DatastoreId id) {
    const Datastore& datastore = *table.find_datastore(id);
    return datastore.spec.type() == cluster_pb::DatastoreSpec::SCSI &&
           !is_abort_trusted(datastore) && !check_fast_fence(datastore, vm.host);
  });
}

}  // namespace qfence

#include "core/agent/claim_guard.h"

#include <algorithm>

#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/storage_access.h"

namespace qfence {
namespace {

// A daemon that finds a leader has caught up by then, and need not replay its log twice.
constexpr Duration kClaimGuardDelay = 3s;
constexpr Duration kClaimProbeInterval = 1s;
// The request ids of DatastoreAgent count up from 1.
constexpr std::uint64_t kFirstGuardRequestId = std::uint64_t{1} << 63;

}  // namespace

void ClaimGuard::handle_storage_reply(const storage_pb::Reply& reply) {
  if (const auto probe = probes_.find(DatastoreId(reply.id() - kFirstGuardRequestId));
      probe != probes_.end()) {
    probe->second = {.is_claim_lost = reply.is_claim_lost()};
  }
}

HostAgentOutput ClaimGuard::take_output(const StateSource& read_state, HostId self,
                                        const WatchdogStatus& watchdog, MonotonicTime now) {
  HostAgentOutput output;
  if (!watchdog.incarnation.is_set()) {
    probe_time_ = MonotonicTime::max();
    return output;
  }
  for (auto& [datastore, probe] : probes_) {
    if (std::exchange(probe.is_claim_lost, false)) {
      kill_guests(self, datastore, output);
    }
  }
  probe_time_ = std::min(probe_time_, now + kClaimGuardDelay);
  if (now < probe_time_) {
    return output;
  }
  probe_time_ = now + kClaimProbeInterval;
  state_ = state_ ? state_ : read_state();
  const Host* host = state_->find_host(self);
  for (const Datastore& datastore : get_datastores(*state_).datastores) {
    if (host == nullptr || datastore.claim_token.empty() ||
        !includes_host(datastore.spec, *host->spec) ||
        std::exchange(probes_[datastore.id].is_pending, true)) {
      continue;
    }
    storage_pb::Request& request =
        output.storage_requests.emplace_back(make_storage_request(*state_, *host, datastore));
    request.set_id(kFirstGuardRequestId + datastore.id.get_value());
    request.mutable_spec()->clear_take_over_from();
    set_claim_fields(*state_, datastore, *request.mutable_probe());
    request.mutable_probe()->set_is_read_only(true);
  }
  return output;
}

std::vector<storage_pb::Request> ClaimGuard::end_probes() {
  std::vector<storage_pb::Request> terminations;
  for (const auto& [datastore, probe] : probes_) {
    terminations.emplace_back().set_datastore(datastore.get_value());
  }
  *this = {};
  return terminations;
}

void ClaimGuard::kill_guests(HostId self, DatastoreId datastore, HostAgentOutput& output) const {
  for (const VmId id : state_->get_vm_ids(self)) {
    const std::optional<DesiredInstance> desired = state_->get_desired_instance(self, id);
    if (desired && std::ranges::binary_search(get_datastores(*state_).get_vm_datastores(id).current,
                                              datastore)) {
      output.instance_commands.push_back({.vm = id,
                                          .epoch = desired->epoch,
                                          .incarnation = state_->find_host(self)->incarnation,
                                          .goal = InstanceGoal::kStop,
                                          .is_forced = true});
    }
  }
}

}  // namespace qfence

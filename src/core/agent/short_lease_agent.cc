#include "core/agent/short_lease_agent.h"

#include <algorithm>
#include <utility>

#include "base/text.h"
#include "core/agent/host_identity.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/short_lease.h"
#include "core/storage/datastore_agent.h"

namespace qfence {
namespace {

using cluster_pb::LongLeaseCause;

LongLeaseCause make_cause(LongLeaseCause::Kind kind, std::string_view detail = {}) {
  LongLeaseCause cause;
  cause.set_kind(kind);
  cause.set_detail(sanitize_text(detail));
  return cause;
}

LongLeaseCause::Kind get_cause_kind(WatchdogBlocker blocker) {
  switch (blocker) {
    case WatchdogBlocker::kLateRenewals:
      return LongLeaseCause::LATE_RENEWALS;
    case WatchdogBlocker::kLeaseTooShort:
      return LongLeaseCause::LEASE_TOO_SHORT;
    case WatchdogBlocker::kNoStorageFilter:
      return LongLeaseCause::NO_STORAGE_FILTER;
    case WatchdogBlocker::kUnsafeFreeze:
      return LongLeaseCause::UNSAFE_FREEZE;
    case WatchdogBlocker::kSlotFailed:
      return LongLeaseCause::SLOT_FAILED;
    default:
      return LongLeaseCause::STARTING;
  }
}

SlotWriterSpec make_writer_spec(const ClusterState& state, const Host& host, SlotStoreId store) {
  const Datastore* datastore = get_datastores(state).find_datastore(DatastoreId(store.datastore));
  storage_pb::Request request;
  if (datastore != nullptr) {
    request = make_storage_request(state, host, *datastore);
    add_slot_extents(state, host.id, host.incarnation, request);
  } else {
    identify_host(&request, host).set_cluster_id(state.get_cluster_id());
    request.set_shard_index(store.shard_index);
  }
  return {.store = store, .request = request.SerializeAsString()};
}

// The Enable or Disable that the record of `host` lacks.
std::optional<cluster_pb::Command> make_proposal(const Host& host, const ShortLeaseStatus& status,
                                                 bool is_usable) {
  const ShortLeaseRecord& record = host.short_lease;
  cluster_pb::Command command;
  if (is_usable && status.generation > record.generation) {
    auto& enable = identify_host(command.mutable_enable_short_lease(), host);
    enable.set_generation(status.generation.get_value());
    enable.set_length_ms(std::chrono::ceil<std::chrono::milliseconds>(status.length).count());
    *enable.mutable_stores() = encode_slot_stores(status.stores);
    return command;
  }
  if (!is_usable &&
      (status.generation > record.generation ||
       (status.generation == record.generation && record.phase == ShortLeasePhase::kEnabled))) {
    identify_host(command.mutable_disable_short_lease(), host)
        .set_generation(status.generation.get_value());
    return command;
  }
  return std::nullopt;
}

}  // namespace

struct ShortLeaseAgent::Round {
  const ClusterState& state;
  const Host& host;
  const ShortLeaseStatus& status;
  MonotonicTime now;
  ShortLeaseOutput output;

  // Returns whether `deadline` has passed, and otherwise schedules a wakeup for it.
  bool check_deadline(MonotonicTime deadline) {
    if (now < deadline) {
      output.next_wakeup = std::min(output.next_wakeup, deadline);
    }
    return now >= deadline;
  }
};

ShortLeaseOutput ShortLeaseAgent::take_output(const ClusterState& state, const Host& host,
                                              const ShortLeaseStatus* status, MonotonicTime now) {
  if (host.incarnation != incarnation_) {
    *this = ShortLeaseAgent(shard_count_);
    incarnation_ = host.incarnation;
  }
  const ShortLeaseStatus no_status;
  Round round{state, host, status != nullptr ? *status : no_status, now};
  Stores stores;
  std::optional<LongLeaseCause> cause;  // Only one that the state does not show by itself.
  if (find_long_lease_cause(state, host).kind() == LongLeaseCause::NONE) {
    stores = select_stores(round);
    count_ended_generation(round, stores);
    cause = make_cause(get_cause_kind(round.status.blocker), round.status.blocker_detail);
    if (stores.empty()) {
      cause = make_cause(LongLeaseCause::NO_SLOT_STORE);
    } else if (!round.check_deadline(refill_end_time_ - kGenerationBurst * kGenerationInterval)) {
      cause = make_cause(LongLeaseCause::UNSTABLE);
      stores.clear();
    }
  }
  ShortLeasePolicy& policy = round.output.policy;
  policy.failover_delay = get_next_failover_delay(state, host);
  for (const SlotStoreId& store : stores) {
    policy.slots.push_back(make_writer_spec(state, host, store));
    const Datastore* datastore = get_datastores(state).find_datastore(DatastoreId(store.datastore));
    policy.has_multi_step_slot |=
        datastore != nullptr && datastore->spec.type() != cluster_pb::DatastoreSpec::RBD;
  }
  if (host.short_lease.phase == ShortLeasePhase::kDisabled) {
    policy.disabled_through = host.short_lease.generation;
  }
  if (status != nullptr && host.state == HostState::kOnline) {
    round.output.command = make_proposal(host, *status,
                                         status->is_in_force && status->stores == stores &&
                                             status->blocker == WatchdogBlocker::kNone);
    report_cause(round, cause);
    defer_launches(round);
  }
  return std::move(round.output);
}

ShortLeaseAgent::Stores ShortLeaseAgent::list_shards() const {
  Stores stores;
  for (std::uint32_t index = 0; index < shard_count_; ++index) {
    stores.push_back({.shard_index = index});
  }
  return stores;
}

ShortLeaseAgent::Stores ShortLeaseAgent::list_vm_stores(const ClusterState& state,
                                                        const Vm& vm) const {
  Stores stores = state.get_data().definition_index.get_storage_profile(vm).uses_shards
                      ? list_shards()
                      : Stores();
  for (const DatastoreId id : get_datastores(state).get_vm_datastores(vm.id).current) {
    stores.push_back({.datastore = id.get_value()});
  }
  return stores;
}

// Every slot of a generation must be marked, so a store that no guest uses would only be one more
// whose failure keeps the host on the long lease.
ShortLeaseAgent::Stores ShortLeaseAgent::select_stores(Round& round) {
  std::set<SlotStoreId> used_stores;
  for (const VmId id : *round.host.vm_ids) {
    const Stores stores = list_vm_stores(round.state, *round.state.find_vm(id));
    used_stores.insert(stores.begin(), stores.end());
  }
  Stores stores = used_stores.empty() ? select_unused_stores(round)
                                      : Stores(used_stores.begin(), used_stores.end());
  if (std::exchange(selected_stores_, stores) != stores) {
    store_failure_time_.reset();
  }
  return stores;
}

// With one store, a host that gets its first guest there is on the short lease already.
ShortLeaseAgent::Stores ShortLeaseAgent::select_unused_stores(Round& round) {
  std::vector<Stores> candidates;
  if (shard_count_ != 0) {
    candidates.push_back(list_shards());
  }
  for (const Datastore& datastore : get_datastores(round.state).datastores) {
    if (has_slots(datastore, round.host.id) &&
        datastore.get_attachment(round.host.id).health() == cluster_pb::Attachment::AVAILABLE) {
      candidates.push_back({{.datastore = datastore.id.get_value()}});
    }
  }
  if (candidates.size() <= 1) {
    return candidates.empty() ? Stores() : candidates.front();
  }
  auto current = std::ranges::find(
      candidates, round.status.is_in_force ? round.status.stores : selected_stores_);
  if (round.status.blocker != WatchdogBlocker::kSlotFailed) {
    store_failure_time_.reset();
  } else if (current != candidates.end()) {
    store_failure_time_ = store_failure_time_.value_or(round.now);
    current += round.check_deadline(*store_failure_time_ + kUnusedStoreTimeout) ? 1 : 0;
  }
  return current != candidates.end() ? *current : candidates.front();
}

// Each generation costs two log entries, so a blocker that comes and goes must not set the rate.
void ShortLeaseAgent::count_ended_generation(const Round& round, const Stores& stores) {
  const ShortLeaseStatus& status = round.status;
  if (status.is_in_force && status.blocker == WatchdogBlocker::kNone) {
    return;
  }
  if (std::exchange(counted_generation_, status.generation) < status.generation &&
      status.stores == stores && status.blocker != WatchdogBlocker::kPolicyChanged) {
    refill_end_time_ = std::max(refill_end_time_, round.now) + kGenerationInterval;
  }
}

void ShortLeaseAgent::report_cause(Round& round, const std::optional<LongLeaseCause>& cause) {
  const ShortLeaseRecord& record = round.host.short_lease;
  const LongLeaseCause::Kind committed = record.reported_cause->kind();
  if (std::exchange(committed_cause_, committed) != committed) {
    report_time_ = round.now + (committed == LongLeaseCause::NONE ? kReportDelay : kReportInterval);
  }
  const bool is_held = round.host.hold_end_ms != 0;
  if (round.output.command || round.status.is_in_force ||
      record.phase != ShortLeasePhase::kDisabled || (!cause && !is_held)) {
    report_time_.reset();
    return;
  }
  report_time_ = report_time_.value_or(round.now + kReportDelay);
  const LongLeaseCause report = is_held ? make_cause(LongLeaseCause::HELD) : *cause;
  if (report.kind() != committed && (is_held || round.check_deadline(*report_time_))) {
    *identify_host(round.output.command.emplace().mutable_report_long_lease(), round.host)
         .mutable_cause() = report;
  }
}

void ShortLeaseAgent::defer_launches(Round& round) const {
  if (!round.status.is_in_force) {
    return;
  }
  for (const VmId id : *round.host.vm_ids) {
    const Vm& vm = *round.state.find_vm(id);
    if (vm.state != VmState::kRunning &&
        !std::ranges::includes(round.status.stores, list_vm_stores(round.state, vm))) {
      round.output.deferred_vms.insert(id);
    }
  }
}

}  // namespace qfence

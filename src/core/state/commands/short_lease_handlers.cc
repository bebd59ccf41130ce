// Invariant: while ShortLeaseRecord::phase is not kDisabled, the host's watchdog enforces
// length_ms unless it has won a slot of that generation. It holds because a watchdog switches
// before its Enable is proposed, and otherwise leaves a generation only once the record shows its
// Disable. The log orders that Disable against a Revoke, and refuses whichever comes second.

#include "core/state/commands/short_lease_handlers.h"

#include <algorithm>

#include "base/text.h"
#include "core/lease/timers.h"
#include "core/state/short_lease.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

using cluster_pb::LongLeaseCause;

// The host that sent `command`, if that incarnation is online.
Result<const Host*> resolve_sender(const ClusterState& state, const auto& command) {
  const HostId id(command.host());
  if (!state.has_feature_version(3)) {
    return make_error(ErrorCode::kConflict, "the short lease needs feature_version=3");
  }
  QFENCE_RETURN_IF_ERROR(
      check_incarnation(state, id, Incarnation(command.incarnation()), HostState::kOnline));
  return state.find_host(id);
}

tl::unexpected<Error> make_stale_generation_error(const Host& host, std::uint64_t generation) {
  return make_error(ErrorCode::kConflict, "generation={} of host {} is stale; the newest is {}",
                    generation, host.get_name(), host.short_lease.generation);
}

// A marked slot on every shard is the block service's fence, so no shard may be left out.
Status validate_stores(const std::vector<SlotStoreId>& stores) {
  QFENCE_RETURN_IF_ERROR(validate_range("store count", stores.size(), 1, kMaxHostCount));
  for (std::size_t index = 0; index < stores.size(); ++index) {
    const SlotStoreId& store = stores[index];
    if (store.shard_index != (store.datastore == 0 ? index : 0) ||
        (index > 0 && store <= stores[index - 1])) {
      return make_error(ErrorCode::kInvalidArgument,
                        "stores[{}] has datastore={} and shard_index={}; expected consecutive "
                        "shards from 0, and then ascending datastores",
                        index, store.datastore, store.shard_index);
    }
  }
  return {};
}

void disable_through(Transaction& transaction, HostId id, SlotGeneration generation) {
  ShortLeaseRecord& record = transaction.get_mutable_host(id).short_lease;
  const bool was_enabled = record.phase == ShortLeasePhase::kEnabled;
  record = {.generation = generation, .reported_cause = record.reported_cause};
  if (was_enabled) {
    transaction.emit_host_event(ClusterEventKind::kShortLeaseDisabled, id);
  }
}

// The hosts other than the witness that `selectors` name.
Result<std::set<HostId>> resolve_held_hosts(const ClusterState& state, const auto& selectors) {
  QFENCE_RETURN_IF_ERROR(validate_range("selector count", selectors.size(), 1, kMaxHostCount));
  std::set<std::string> names(selectors.begin(), selectors.end());
  const bool selects_all = names.erase("all") != 0;
  const Result<std::set<HostId>> named_ids = resolve_selectors(state, names);
  QFENCE_RETURN_IF_ERROR(named_ids);
  std::set<HostId> ids;
  for (const Host& host : state.get_hosts()) {
    if (!host.spec->is_witness() && (selects_all || named_ids->contains(host.id))) {
      ids.insert(host.id);
    }
  }
  if (ids.empty()) {
    return make_error(ErrorCode::kConflict, "{} selects only a witness, which has no short lease",
                      selectors[0]);
  }
  return ids;
}

void end_hold(Transaction& transaction, HostId id, std::string_view reason) {
  Host& host = transaction.get_mutable_host(id);
  host.hold_end_ms = 0;
  if (host.short_lease.reported_cause->kind() == LongLeaseCause::HELD) {
    host.short_lease.reported_cause = {};
  }
  transaction.emit_host_event(ClusterEventKind::kHoldEnded, id, reason);
}

}  // namespace

Status apply_command(Transaction& transaction, const cluster_pb::EnableShortLease& command) {
  const Result<const Host*> host = resolve_sender(transaction.get_state(), command);
  QFENCE_RETURN_IF_ERROR(host);
  const SlotGeneration generation(command.generation());
  if (generation <= (*host)->short_lease.generation) {
    return make_stale_generation_error(**host, command.generation());
  }
  std::vector<SlotStoreId> stores = decode_slot_stores(command.stores());
  QFENCE_RETURN_IF_ERROR(validate_stores(stores));
  QFENCE_RETURN_IF_ERROR(
      validate_range("length_ms", command.length_ms(), 1, to_milliseconds(kMaximumLease)));
  const HostId id = (*host)->id;
  // A decrease of the delay may have overtaken this command. The watchdog writes its slot within
  // the first half of the length, so the leader must wait for that.
  const std::uint32_t delay_ms =
      std::max(get_configured_delay_ms(transaction.get_state(), (*host)->spec->rack()),
               command.length_ms() / 2);
  ShortLeaseRecord& record = transaction.get_mutable_host(id).short_lease;
  record = {generation, ShortLeasePhase::kEnabled, command.length_ms(), delay_ms};
  record.stores.get_mutable() = std::move(stores);
  transaction.emit_host_event(ClusterEventKind::kShortLeaseEnabled, id,
                              fmt::format("generation {}, {} ms", generation, command.length_ms()));
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::DisableShortLease& command) {
  const Result<const Host*> host = resolve_sender(transaction.get_state(), command);
  QFENCE_RETURN_IF_ERROR(host);
  const SlotGeneration generation(command.generation());
  const ShortLeaseRecord& record = (*host)->short_lease;
  if (generation < record.generation) {
    return make_stale_generation_error(**host, command.generation());
  }
  if (generation > record.generation || record.phase != ShortLeasePhase::kDisabled) {
    disable_through(transaction, (*host)->id, generation);
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::ReportLongLease& command) {
  const Result<const Host*> host = resolve_sender(transaction.get_state(), command);
  QFENCE_RETURN_IF_ERROR(host);
  const LongLeaseCause::Kind kind = command.cause().kind();
  QFENCE_RETURN_IF_ERROR(validate_range("cause", kind, 1, LongLeaseCause::Kind_MAX));
  if ((*host)->short_lease.phase != ShortLeasePhase::kDisabled ||
      (kind == LongLeaseCause::HELD && (*host)->hold_end_ms == 0)) {
    return make_error(ErrorCode::kConflict, "the report of {} by host {} is stale",
                      LongLeaseCause::Kind_Name(kind), (*host)->get_name());
  }
  if (kind != (*host)->short_lease.reported_cause->kind()) {
    LongLeaseCause& cause =
        transaction.get_mutable_host((*host)->id).short_lease.reported_cause.get_mutable();
    cause.set_kind(kind);
    cause.set_detail(sanitize_text(command.cause().detail()));
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::RackSettings& command) {
  const ClusterState& state = transaction.get_state();
  QFENCE_RETURN_IF_ERROR(validate_rack_settings(command));
  // Settings outlive the rack's last host, which may be added again.
  if (!state.get_data().metadata->racks.contains(command.name()) &&
      std::ranges::none_of(state.get_hosts(),
                           [&](const Host& host) { return host.spec->rack() == command.name(); })) {
    return make_error(ErrorCode::kNotFound, "rack \"{}\" does not exist", command.name());
  }
  auto& racks = transaction.get_data().metadata.get_mutable().racks;
  if (command.has_failover_delay_ms()) {
    racks[command.name()] = command;
  } else {
    racks.erase(command.name());
  }
  transaction.get_result().have_settings_changed = true;
  transaction.emit_event(
      ClusterEventKind::kSettingsChanged,
      fmt::format("rack {}: failover_delay_ms: {}", command.name(),
                  command.has_failover_delay_ms() ? std::to_string(command.failover_delay_ms())
                                                  : "as the cluster"));
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::HoldHosts& command) {
  QFENCE_RETURN_IF_ERROR(
      validate_range("duration_ms", command.duration_ms(), kMinHoldMs, kMaxHoldMs));
  const Result<std::set<HostId>> ids =
      resolve_held_hosts(transaction.get_state(), command.selectors());
  QFENCE_RETURN_IF_ERROR(ids);
  for (const HostId id : *ids) {
    transaction.get_mutable_host(id).hold_end_ms =
        transaction.get_time_ms() + command.duration_ms();
    transaction.emit_host_event(ClusterEventKind::kHoldStarted, id,
                                fmt::format("for {} s", command.duration_ms() / 1000));
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::EndHold& command) {
  const ClusterState& state = transaction.get_state();
  const Result<std::set<HostId>> ids = resolve_held_hosts(state, command.selectors());
  QFENCE_RETURN_IF_ERROR(ids);
  for (const HostId id : *ids) {
    if (state.find_host(id)->hold_end_ms != 0) {
      end_hold(transaction, id, "an operator ended it");
    }
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::ExpireHolds& /*command*/) {
  for (const Host& host : ChunkedTable(transaction.get_state().get_hosts())) {
    if (host.hold_end_ms != 0 && !host.is_held(transaction.get_time_ms())) {
      end_hold(transaction, host.id, "it expired");
    }
  }
  return {};
}

void disable_short_leases(Transaction& transaction, DatastoreId datastore) {
  for (const Host& host : ChunkedTable(transaction.get_state().get_hosts())) {
    if (host.short_lease.phase == ShortLeasePhase::kEnabled &&
        std::ranges::binary_search(*host.short_lease.stores, SlotStoreId{datastore.get_value()})) {
      disable_through(transaction, host.id, host.short_lease.generation);
    }
  }
}

}  // namespace qfence

// The operator's commands for hosts: add, set, retire and remove.

#include <algorithm>
#include <memory>

#include "core/state/commands/handlers.h"
#include "core/state/datastores/datastore_handlers.h"
#include "core/state/validation.h"
#include "core/state/vm_selection.h"

namespace qfence {
namespace {

Status check_distinct(const cluster_pb::HostSpec& added, const cluster_pb::HostSpec& existing) {
  if (added.name() == existing.name()) {
    return make_error(ErrorCode::kConflict, "host {} already exists", added.name());
  }
  if (added.name() == existing.rack() || added.rack() == existing.name()) {
    return make_error(ErrorCode::kConflict,
                      "cannot add host {} in rack {}: host {} is in rack {}, and a host and a rack "
                      "must not share a name",
                      added.name(), added.rack(), existing.name(), existing.rack());
  }
  const auto shared = std::ranges::find_first_of(added.addresses(), existing.addresses());
  if (shared != added.addresses().end()) {
    return make_error(ErrorCode::kConflict, "cannot add host {}: host {} already has address {}",
                      added.name(), existing.name(), *shared);
  }
  return {};
}

bool is_last_required_host(const ClusterState& state, const cluster_pb::Rule& rule,
                           const Host& host) {
  const auto is_permitted = [&](const Host& candidate) {
    return !candidate.spec->is_witness() && matches_location(rule, *candidate.spec);
  };
  return rule.kind() == cluster_pb::Rule::REQUIRED_LOCATION && !rule.racks().empty() &&
         is_permitted(host) && std::ranges::count_if(state.get_hosts(), is_permitted) == 1;
}

Status check_removable(const ClusterState& state, const Host& host) {
  if (state.get_hosts().size() == 1) {
    return make_error(ErrorCode::kConflict, "cannot remove host {}: it is the only voter",
                      host.get_name());
  }
  if (!host.vm_ids->empty()) {
    return make_error(
        ErrorCode::kConflict,
        "cannot remove host {0}: it holds {1} VMs; run `qfence host drain {0}` first, "
        "or wait until it is fenced",
        host.get_name(), host.vm_ids->size());
  }
  for (const ResolvedRule& rule : state.get_rule_set().rules) {
    if (std::ranges::count(rule.definition.hosts(), host.get_name()) != 0) {
      return make_error(ErrorCode::kConflict,
                        "cannot remove host {}: rule {} names it; change or remove the rule first",
                        host.get_name(), rule.definition.name());
    }
    if (state.has_feature_version(2) && is_last_required_host(state, rule.definition, host)) {
      return make_error(
          ErrorCode::kConflict,
          "cannot remove host {}: rule {} permits no other host; change or remove the rule first",
          host.get_name(), rule.definition.name());
    }
  }
  return {};
}

}  // namespace

Status apply_command(Transaction& transaction, const cluster_pb::AddHost& command) {
  StateData& data = transaction.get_data();
  QFENCE_RETURN_IF_ERROR(validate_host_spec(command.host()));
  if (data.hosts.size() >= kMaxHostCount) {
    return make_error(ErrorCode::kTooLarge, "cannot add host {}: the limit is {} hosts",
                      command.host().name(), kMaxHostCount);
  }
  for (const Host& existing : data.hosts) {
    QFENCE_RETURN_IF_ERROR(check_distinct(command.host(), *existing.spec));
  }
  if (!command.join_token_hash().empty()) {
    QFENCE_RETURN_IF_ERROR(consume_join_token(transaction, command.join_token_hash()));
  }
  data.last_host_id = data.last_host_id.get_next();
  Host& host = transaction.get_mutable_host(data.last_host_id);
  host.id = data.last_host_id;
  host.spec = std::make_shared<const cluster_pb::HostSpec>(command.host());
  data.host_ids.get_mutable(host.get_name()) = host.id;
  transaction.emit_host_event(ClusterEventKind::kHostAdded, host.id);
  transaction.get_result().has_membership_changed = true;
  transaction.get_result().have_credentials_changed = true;
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::SetHost& command) {
  const ClusterState& state = transaction.get_state();
  const Result<const Host*> current = resolve_host(state, command.host());
  QFENCE_RETURN_IF_ERROR(current);
  Host host = **current;
  if (host.spec->is_witness()) {
    return make_error(ErrorCode::kConflict, "host {} is a witness, and runs no VM", command.host());
  }
  const auto spec = std::make_shared<cluster_pb::HostSpec>(*host.spec);
  spec->set_rack(command.has_rack() ? command.rack() : spec->rack());
  spec->set_memory_mib(command.has_memory_mib() ? command.memory_mib() : spec->memory_mib());
  spec->set_vcpus(command.has_vcpus() ? command.vcpus() : spec->vcpus());
  if (!command.labels().empty()) {
    *spec->mutable_labels() = command.labels();
  }
  edit_names(*spec->mutable_labels(), command.add_labels(), command.remove_labels());
  QFENCE_RETURN_IF_ERROR(validate_host_spec(*spec));
  if (state.find_host(spec->rack()) != nullptr) {
    return make_error(ErrorCode::kConflict, "rack {}: a host and a rack must not share a name",
                      spec->rack());
  }
  if (host.state != HostState::kNew && command.memory_mib() != 0) {
    host.capacity.memory_mib = static_cast<std::int64_t>(command.memory_mib());
  }
  if (host.state != HostState::kNew && command.vcpus() != 0) {
    host.capacity.vcpus = command.vcpus();
  }
  if (!host.reserved.fits_in(host.capacity)) {
    return make_error(ErrorCode::kNoCapacity,
                      "the VMs of host {} reserve memory_mib={} and vcpus={}; move some first",
                      command.host(), host.reserved.memory_mib, host.reserved.vcpus);
  }
  const bool has_rack_changed = spec->rack() != host.spec->rack();
  // The rack decides which datastores the host may use, and is fenced from.
  if (has_rack_changed && !host.vm_ids->empty()) {
    return make_error(
        ErrorCode::kConflict,
        "cannot change the rack of host {0}: it holds {1} VMs; run `qfence host drain {0}` first",
        command.host(), host.vm_ids->size());
  }
  const bool have_labels_changed = !std::ranges::equal(spec->labels(), host.spec->labels());
  host.spec = spec;
  return transaction.apply_atomically([&, previous_state = state] {
    transaction.get_mutable_host(host.id) = host;
    if (has_rack_changed && state.has_feature_version(2)) {
      if (Status status = erase_excluded_attachments(transaction, host.id); !status) {
        return status;
      }
    }
    transaction.emit_host_event(ClusterEventKind::kSettingsChanged, host.id,
                                command.ShortDebugString());
    transaction.get_result().has_membership_changed = has_rack_changed;
    return has_rack_changed || have_labels_changed
               ? recheck_location_rules(transaction, previous_state)
               : Status();
  });
}

Status apply_command(Transaction& transaction, const cluster_pb::RetireHost& command) {
  const Result<const Host*> current = resolve_host(transaction.get_state(), command.host());
  QFENCE_RETURN_IF_ERROR(current);
  QFENCE_RETURN_IF_ERROR(check_removable(transaction.get_state(), **current));
  Host& host = transaction.get_mutable_host((*current)->id);
  host.is_retired = true;
  if (host.state == HostState::kOnline) {
    revoke_host(transaction, host.id, "an operator is removing the host");
  }
  return {};
}

Status apply_command(Transaction& transaction, const cluster_pb::RemoveHost& command) {
  const Result<const Host*> host = resolve_host(transaction.get_state(), command.host());
  QFENCE_RETURN_IF_ERROR(host);
  QFENCE_RETURN_IF_ERROR(check_removable(transaction.get_state(), **host));
  if ((*host)->state == HostState::kOnline || (*host)->state == HostState::kRevoked) {
    return make_error(ErrorCode::kConflict,
                      "cannot remove host {}: it is {} and may hold a lease; retire it or shut it "
                      "down, and wait until it is fenced",
                      command.host(), get_state_name((*host)->state));
  }
  const HostId host_id = (*host)->id;
  transaction.emit_host_event(ClusterEventKind::kHostRemoved, host_id);
  transaction.get_data().metadata.get_mutable().removed_credentials.push_back(
      (*host)->spec->credentials());
  if (transaction.get_state().has_feature_version(2)) {
    transaction.get_data().incidents.mark_host_removed(**host);
  }
  transaction.get_data().host_ids.erase(command.host());
  transaction.get_data().hosts.erase(host_id.get_value());
  ApplyResult& result = transaction.get_result();
  result.changed_hosts.push_back(host_id);
  result.has_membership_changed = true;
  result.have_credentials_changed = true;
  return {};
}

}  // namespace qfence

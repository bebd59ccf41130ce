#include "daemon/api/inventory_difference.h"

#include <algorithm>
#include <nlohmann/json.hpp>
#include <utility>

#include "core/state/commands/webhook_handlers.h"
#include "core/state/datastores/datastore_spec.h"
#include "core/state/datastores/storage_access.h"
#include "core/state/guests/guest_status.h"
#include "core/state/validation.h"
#include "core/state/vm_selection.h"
#include "formats/json/proto_json.h"

namespace qfence {
namespace {

// `stored` is null for a new definition.
template <typename Definition>
void compare_definition(std::string_view kind, const Definition* stored, const Definition& applied,
                        DefinitionChanges& changes, std::vector<FieldChange>& fields) {
  if (stored == nullptr) {
    changes.added.push_back(applied.name());
    return;
  }
  std::vector<FieldDifference> differences = compare_messages(*stored, applied);
  if (differences.empty()) {
    ++changes.unchanged_count;
    return;
  }
  changes.updated.push_back(applied.name());
  for (auto& [field, old_json, new_json] : differences) {
    fields.push_back(
        {kind, applied.name(), std::move(field), std::move(old_json), std::move(new_json)});
  }
}

// `applied` has a libvirt_xml only if that differs from the VM's.
void compare_vm(const Vm& vm, cluster_pb::VmSpec applied, bool has_new_xml,
                InventoryDifference& difference) {
  const StoredSpec& latest = vm.get_latest_spec();
  const bool is_toggled = applied.has_enabled() && applied.enabled() != vm.is_enabled;
  if (!has_new_xml && !is_toggled) {
    applied.clear_enabled();
    compare_definition("vm", &latest.get_fields(), applied, difference.vms, difference.fields);
    return;
  }
  cluster_pb::VmSpec stored = has_new_xml ? latest.make_message() : latest.get_fields();
  stored.set_enabled(vm.is_enabled);
  applied.set_enabled(vm.is_enabled != is_toggled);
  compare_definition("vm", &stored, applied, difference.vms, difference.fields);
}

}  // namespace

InventoryDifference compare_inventory(const ClusterState& state,
                                      const cluster_pb::ApplyVms& command) {
  InventoryDifference difference;
  for (const cluster_pb::VmSpec& spec : command.vms()) {
    const Vm* vm = state.find_vm(spec.name());
    if (vm == nullptr) {
      difference.vms.added.push_back(spec.name());
      continue;
    }
    cluster_pb::VmSpec applied = fill_vm_defaults(spec);
    std::ignore = keep_device_revision(state, *vm, applied);
    const bool has_new_xml = applied.libvirt_xml() != vm->get_latest_spec().libvirt_xml();
    if (!has_new_xml) {
      applied.clear_libvirt_xml();
    }
    compare_vm(*vm, std::move(applied), has_new_xml, difference);
  }
  for (const cluster_pb::Rule& rule : command.rules()) {
    const ResolvedRule* stored = state.get_rule_set().find_rule(rule.name());
    compare_definition("rule", stored != nullptr ? &stored->definition : nullptr, rule,
                       difference.rules, difference.fields);
  }
  for (const cluster_pb::DatastoreSpec& spec : command.datastores()) {
    const Datastore* stored = get_datastores(state).find_datastore(spec.name());
    const cluster_pb::DatastoreSpec* stored_spec = stored != nullptr ? &stored->spec : nullptr;
    compare_definition("datastore", stored_spec, fill_datastore_defaults(spec, stored_spec),
                       difference.datastores, difference.fields);
  }
  for (const cluster_pb::HostLabels& applied : command.hosts()) {
    if (const Host* host = state.find_host(applied.name());
        host != nullptr && !std::ranges::equal(host->spec->labels(), applied.labels())) {
      difference.fields.push_back({"host", applied.name(), "labels",
                                   dump_json(host->spec->labels()), dump_json(applied.labels())});
    }
  }
  if (const std::string& url = state.get_data().metadata->webhook.url();
      command.has_webhook() && command.webhook().url() != url) {
    difference.fields.push_back({"cluster", "webhook", "origin", dump_json(get_url_origin(url)),
                                 dump_json(get_url_origin(command.webhook().url()))});
  }
  for (const VmId id : list_pruned_vms(state, command)) {
    difference.pruned_vms.push_back(state.find_vm(id)->get_name());
  }
  return difference;
}

InventoryDifference compare_selection(const ClusterState& state,
                                      const cluster_pb::ChangeVms& command) {
  const std::vector<VmId> ids = select_vms(state, command).value_or(std::vector<VmId>());
  InventoryDifference difference;
  for (const VmId id : ids) {
    const Vm& vm = *state.find_vm(id);
    difference.selected_vms.push_back(vm.get_name());
    if (command.action() == cluster_pb::ChangeVms::SET) {
      compare_vm(vm, make_changed_fields(vm, command), false, difference);
    }
  }
  return difference;
}

std::string format_difference(const InventoryDifference& difference) {
  std::string text = fmt::format(R"("unchanged_count":{},"unchanged_rule_count":{})",
                                 difference.vms.unchanged_count, difference.rules.unchanged_count);
  const auto append_names = [&](std::string_view key, const std::vector<std::string>& names) {
    text += fmt::format(R"(,"{}":{})", key, dump_json(names));
  };
  append_names("updated", difference.vms.updated);
  append_names("added", difference.vms.added);
  append_names("updated_rules", difference.rules.updated);
  append_names("added_rules", difference.rules.added);
  append_names("updated_datastores", difference.datastores.updated);
  append_names("added_datastores", difference.datastores.added);
  text += R"(,"changed_fields":[)";
  for (const char* separator = ""; const FieldChange& change : difference.fields) {
    fmt::format_to(std::back_inserter(text),
                   R"({}{{"kind":"{}","name":{},"field":"{}","old":{},"new":{}}})",
                   std::exchange(separator, ","), change.kind, quote_json_string(change.name),
                   change.field, change.old_json, change.new_json);
  }
  text += ']';
  if (!difference.pruned_vms.empty()) {
    append_names("removed", difference.pruned_vms);
  }
  if (!difference.selected_vms.empty()) {
    append_names("selected", difference.selected_vms);
  }
  return text;
}

std::vector<std::string> list_displaced_vms(const ClusterState& state,
                                            const cluster_pb::Command& command) {
  const auto has_tags = [](const ResolvedRule& rule) { return !rule.definition.tags().empty(); };
  if (!command.has_set_rule() && !command.has_set_host() && command.apply_vms().rules().empty() &&
      command.apply_vms().hosts().empty() &&
      std::ranges::none_of(state.get_rule_set().rules, has_tags)) {
    return {};
  }
  AppliedChange change{state, state};
  change.changed_vms = change.after.apply_speculatively(command, 0).changed_vms;
  return list_displaced_vms(change);
}

std::vector<std::string> list_displaced_vms(const AppliedChange& change) {
  std::vector<std::string> names;
  for (const VmId id : change.changed_vms) {
    const Vm* before = change.before.find_vm(id);
    const Vm* after = change.after.find_vm(id);
    if (before != nullptr && !before->is_misplaced && after != nullptr && after->is_misplaced) {
      names.push_back(before->get_name());
    }
  }
  return names;
}

}  // namespace qfence

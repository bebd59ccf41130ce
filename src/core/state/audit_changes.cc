#include "core/state/audit_changes.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/text.h"
#include "formats/json/proto_json.h"

namespace qfence {
namespace {

// These bound the time to apply one entry, and the size of its record.
constexpr std::size_t kMaxObjectCount = 1000;
constexpr std::size_t kMaxRowCount = 16;

// Objects that had the same change share a row.
class ChangeTable {
 public:
  // A null value stands for an object that does not exist. Returns false once the table is full.
  bool add_object(std::string_view kind, const std::string& name, const Json& old_values,
                  const Json& new_values) {
    const std::vector<FieldDifference> differences =
        old_values.is_null() != new_values.is_null()
            ? compare_fields({{"exists", !old_values.is_null()}},
                             {{"exists", !new_values.is_null()}})
            : compare_fields(old_values, new_values);
    if (!differences.empty() && ++object_count_ > kMaxObjectCount) {
      is_truncated_ = true;
      return false;
    }
    for (const auto& [field, old_json, new_json] : differences) {
      const std::string row = fmt::format(R"("kind":"{}","field":"{}","old":{},"new":{})", kind,
                                          field, old_json, new_json);
      if (names_by_row_.size() < kMaxRowCount || names_by_row_.contains(row)) {
        names_by_row_[row].push_back(name);
      } else {
        is_truncated_ = true;
      }
    }
    return true;
  }

  std::string encode() const {
    std::vector<std::string> rows;
    rows.reserve(names_by_row_.size());
    for (const auto& [row, names] : names_by_row_) {
      rows.push_back(fmt::format(R"({{{},"name":"{}","count":{}}})", row, format_names(names, 3),
                                 names.size()));
    }
    return rows.empty() ? ""
                        : fmt::format(R"({{"changes":[{}],"is_truncated":{}}})",
                                      fmt::join(rows, ","), is_truncated_);
  }

 private:
  std::map<std::string, std::vector<std::string>> names_by_row_;
  std::size_t object_count_ = 0;
  bool is_truncated_ = false;
};

Json get_vm_values(const ClusterState& state, const Vm* vm, bool includes_fields,
                   bool includes_xml) {
  if (vm == nullptr || vm->is_removed) {
    return {};
  }
  const StoredSpec& spec = vm->get_latest_spec();
  Json values = !includes_fields ? Json::object()
                : includes_xml   ? convert_to_json(spec.make_message())
                                 : convert_to_json(spec.get_fields());
  values["enabled"] = vm->is_enabled;
  if (const Host* host = state.find_host(vm->get_final_host())) {
    values["host"] = host->get_name();
  }
  return values;
}

// Returns false once the table is full.
bool add_vm_changes(const ClusterState& state, const Vm* old_vm, const Vm* new_vm,
                    ChangeTable& table) {
  const bool exists_in_both = old_vm != nullptr && new_vm != nullptr;
  const bool is_redefined =
      exists_in_both && &old_vm->get_latest_spec() != &new_vm->get_latest_spec();
  const bool has_new_xml =
      is_redefined && !old_vm->get_latest_spec().has_equal_xml(new_vm->get_latest_spec());
  Json old_values = get_vm_values(state, old_vm, is_redefined, has_new_xml);
  if (exists_in_both && !new_vm->is_enabled && !old_values.is_null()) {
    old_values.erase("host");  // Otherwise a bulk disable would need a row for each host.
  }
  const Vm* vm = old_vm != nullptr ? old_vm : new_vm;
  return vm == nullptr || table.add_object("vm", vm->get_name(), old_values,
                                           get_vm_values(state, new_vm, is_redefined, has_new_xml));
}

Json get_host_values(const Host* host) {
  if (host == nullptr) {
    return {};
  }
  Json values = convert_to_json(*host->spec);
  values["draining"] = host->is_drained;
  values["retired"] = host->is_retired;
  values["held"] = host->hold_end_ms != 0;
  return values;
}

Json get_cluster_values(const ClusterState& state) {
  Json values = convert_to_json(state.get_settings());
  values["disarmed"] = state.is_disarmed();
  values["has_webhook"] = !state.get_data().metadata->webhook.url().empty();
  return values;
}

void add_rack_changes(const ClusterState& before, const ClusterState& after, ChangeTable& table) {
  std::map<std::string, std::array<cluster_pb::RackSettings, 2>> versions;
  for (const ClusterState* state : {&before, &after}) {
    for (const auto& [name, rack] : state->get_data().metadata->racks) {
      cluster_pb::RackSettings& version = versions[name][state == &after ? 1 : 0] = rack;
      version.clear_name();
    }
  }
  for (const auto& [name, racks] : versions) {
    table.add_object("rack", name, convert_to_json(racks[0]), convert_to_json(racks[1]));
  }
}

// `get_definition` returns the message of an element, which has a name.
void add_definitions(std::string_view kind, const auto& old_elements, const auto& new_elements,
                     auto get_definition, ChangeTable& table) {
  using Message = google::protobuf::Message;
  std::map<std::string, std::pair<const Message*, const Message*>> definitions;
  for (const auto& element : old_elements) {
    definitions[get_definition(element).name()].first = &get_definition(element);
  }
  for (const auto& element : new_elements) {
    definitions[get_definition(element).name()].second = &get_definition(element);
  }
  const auto get_values = [](const Message* message) {
    return message != nullptr ? convert_to_json(*message) : Json();
  };
  for (const auto& [name, versions] : definitions) {
    if (versions.first == nullptr || versions.second == nullptr ||
        versions.first->SerializeAsString() != versions.second->SerializeAsString()) {
      table.add_object(kind, name, get_values(versions.first), get_values(versions.second));
    }
  }
}

}  // namespace

AuditBaseline::AuditBaseline(const ClusterState& state, const cluster_pb::Command& command) {
  const std::string name = command.enable_vm().vm() + command.disable_vm().vm() +
                           command.relocate_vm().vm() + command.migrate_vm().vm();
  if (const Vm* vm = state.find_vm(name)) {
    vm_ = *vm;
  } else {
    state_ = state;
  }
}

std::string AuditBaseline::encode_changes(const ClusterState& after,
                                          const ApplyResult& result) const {
  ChangeTable table;
  if (vm_) {
    add_vm_changes(after, &*vm_, after.find_vm(vm_->id), table);
    return table.encode();
  }
  const ClusterState& before = *state_;
  // A part that the request did not modify is still shared with `before`.
  if (&before.get_settings() != &after.get_settings()) {
    table.add_object("cluster", after.get_cluster_name(), get_cluster_values(before),
                     get_cluster_values(after));
    add_rack_changes(before, after, table);
  }
  if (&before.get_rule_set() != &after.get_rule_set()) {
    add_definitions("rule", before.get_rule_set().rules, after.get_rule_set().rules,
                    std::mem_fn(&ResolvedRule::definition), table);
  }
  add_definitions("datastore", before.get_data().datastore_table.datastores,
                  after.get_data().datastore_table.datastores, std::mem_fn(&Datastore::spec),
                  table);
  for (const HostId id : std::set(result.changed_hosts.begin(), result.changed_hosts.end())) {
    const Host* old_host = before.find_host(id);
    const Host* new_host = after.find_host(id);
    table.add_object("host", (old_host != nullptr ? old_host : new_host)->get_name(),
                     get_host_values(old_host), get_host_values(new_host));
  }
  std::vector<VmId> ids = result.changed_vms;
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  for (const VmId id : ids) {
    if (!add_vm_changes(after, before.find_vm(id), after.find_vm(id), table)) {
      break;
    }
  }
  return table.encode();
}

}  // namespace qfence

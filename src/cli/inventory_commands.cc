#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/text.h"
#include "cli/command_table.h"
#include "cli/disk_text.h"
#include "cli/domain_discovery.h"
#include "cli/inventory/csv_inventory.h"
#include "cli/inventory/inventory_file.h"
#include "cli/inventory/proxmox_import.h"
#include "cli/inventory/toml_inventory.h"
#include "cli/inventory_upload.h"
#include "cli/placement_progress.h"
#include "cli/text_format.h"
#include "cli/vm_progress.h"
#include "core/state/validation.h"
#include "formats/json/proto_json.h"

namespace qfence::cli {
namespace {

void print_warnings(const Inventory& inventory) {
  for (const std::string& warning : inventory.warnings) {
    print_notice("warning: " + warning);
  }
}

// An empty `path` is standard output.
Result<InventoryFormat> select_format(const Invocation& invocation,
                                      const std::filesystem::path& path) {
  const bool is_explicit = invocation.has_argument("--format");
  const std::string extension = path.empty() ? "toml" : path.extension();
  if (const auto format =
          find_inventory_format(is_explicit ? invocation.get_string("--format") : extension)) {
    return *format;
  }
  return make_error(ErrorCode::kInvalidArgument, "{}; specify --format toml or --format csv",
                    is_explicit ? "unknown format '" + invocation.get_string("--format") + "'"
                                : path.string() + " ends in neither .toml nor .csv");
}

Result<Inventory> load_inventory(const Invocation& invocation) {
  const std::string argument = invocation.get_string("FILE");
  const std::filesystem::path path = argument == "-" ? "/dev/stdin" : argument;
  Result<Inventory> inventory =
      select_format(invocation, path).and_then(std::bind_front(read_inventory, path));
  if (inventory) {
    print_warnings(*inventory);
  }
  return inventory;
}

Status write_inventory(const Invocation& invocation, Inventory inventory) {
  const std::filesystem::path path = invocation.get_string("--output");
  const Result<InventoryFormat> format = select_format(invocation, path);
  QFENCE_RETURN_IF_ERROR(format);
  if (*format == InventoryFormat::kCsv && !inventory.rules.empty()) {
    inventory.warnings.push_back("CSV omits " + format_count(inventory.rules.size(), "rule") +
                                 "; TOML includes them");
  }
  if (*format == InventoryFormat::kCsv &&
      inventory.datastores.size() + inventory.hosts.size() > 0) {
    inventory.warnings.emplace_back("CSV omits datastores and host labels; TOML includes them");
  }
  const Result<std::string> text = *format == InventoryFormat::kCsv
                                       ? format_csv_inventory(inventory.vms)
                                       : format_toml_inventory(inventory);
  QFENCE_RETURN_IF_ERROR(text);
  if (!path.empty()) {
    QFENCE_RETURN_IF_ERROR(write_output_file(path, *text));
  }
  Json result = invocation.prints_json() ? convert_inventory_to_json(inventory) : Json();
  result["warnings"] = inventory.warnings;
  invocation.print_result(
      result, path.empty() ? *text
                           : fmt::format("wrote {} to {}\n",
                                         format_count(inventory.vms.size(), "VM"), path.string()));
  print_warnings(inventory);
  return {};
}

EnabledByName collect_vm_names(const Inventory& inventory) {
  EnabledByName names;
  for (const cluster_pb::VmSpec& vm : inventory.vms) {
    names.emplace(vm.name(), vm.has_enabled() ? std::optional(vm.enabled()) : std::nullopt);
  }
  return names;
}

// The probe refers to `inventory`.
ProgressProbe make_apply_placement_probe(const Inventory& inventory, const Json& response) {
  std::map<std::string, const cluster_pb::VmSpec*> specs;
  for (const cluster_pb::VmSpec& spec : inventory.vms) {
    specs.emplace(spec.name(), &spec);
  }
  std::set<std::string> rule_names;
  for (const cluster_pb::Rule& rule : inventory.rules) {
    rule_names.insert(rule.name());
  }
  auto is_affected = [&inventory, specs = std::move(specs)](const Json& vm,
                                                            const cluster_pb::Rule& rule) {
    const auto lacks_label = [&](const cluster_pb::HostLabels& host) {
      return (vm.at("host") == host.name() || !vm.contains("misplaced")) &&
             !has_all_names(host.labels(), rule.labels());
    };
    const auto spec = specs.find(vm.at("name").get<std::string>());
    return (spec != specs.end() && has_common_name(rule.tags(), spec->second->tags())) ||
           std::ranges::any_of(inventory.hosts, lacks_label);
  };
  return make_placement_probe(response, std::move(is_affected), std::move(rule_names));
}

Status apply_inventory(Invocation& invocation) {
  const Result<Inventory> inventory = load_inventory(invocation);
  QFENCE_RETURN_IF_ERROR(inventory);
  const Result<Json> outcome = upload_inventory(invocation, *inventory);
  QFENCE_RETURN_IF_ERROR(outcome);
  const auto make_probe = [&](const Json& response) {
    std::vector<ProgressProbe> probes;
    for (const Json& name : response.value("removed", Json::array())) {
      probes.push_back(make_removal_probe(name));
    }
    const EnabledByName names = collect_vm_names(*inventory);
    // A replayed response lists no VM, and no response lists one whose removal began earlier.
    if (invocation.has_argument("--prune")) {
      probes.push_back(make_pending_vms_probe([names](const Json& vm) {
        return !names.contains(vm.at("name")) && !vm.at("enabled") && is_in_transition(vm);
      }));
    }
    const bool has_rules = !inventory->rules.empty() || !inventory->hosts.empty();
    if (has_rules || response.contains("moved") || response.contains("replayed")) {
      probes.push_back(make_apply_placement_probe(*inventory, response));
    }
    probes.push_back(make_inventory_probe(names));
    return probes.size() == 1 ? probes.front() : chain_probes(std::move(probes));
  };
  return report_response(
      invocation,
      {.description = fmt::format("apply {} and {}", format_count(inventory->vms.size(), "VM"),
                                  format_count(inventory->rules.size(), "rule")),
       .format_details = std::bind_front(format_differences, invocation.has_argument("--dry-run")),
       .make_probe = make_probe},
      *outcome);
}

Status validate_inventory(Invocation& invocation) {
  Result<Inventory> inventory = load_inventory(invocation);
  QFENCE_RETURN_IF_ERROR(inventory);
  QFENCE_RETURN_IF_ERROR(inventory->definition_status);
  for (const std::string& correction : inventory->corrections) {
    print_notice("when applied: " + correction);
  }
  const bool has_guests = std::ranges::any_of(
      inventory->vms, [](const cluster_pb::VmSpec& vm) { return !vm.libvirt_xml().empty(); });
  for (cluster_pb::VmSpec& vm : inventory->vms) {
    if (has_guests && vm.libvirt_xml().empty()) {
      print_notice(
          fmt::format("warning: VM {} has no libvirt_xml, so a cluster of libvirt hosts refuses it",
                      vm.name()));
    }
    vm.set_priority(fill_vm_defaults(vm).priority());
  }
  const auto format_other_fields = [](Json vm) {
    for (const char* key : {"name", "memory_mib", "vcpus", "priority"}) {
      vm.erase(key);
    }
    if (vm.contains("libvirt_xml")) {
      vm["libvirt_xml"] = true;
    }
    return format_value(vm);
  };
  const Json result = convert_inventory_to_json(*inventory);
  const std::string vm_table = format_table(result.at("vms"), {{"NAME", "name"},
                                                               {"MEMORY_MIB", "memory_mib"},
                                                               {"VCPUS", "vcpus"},
                                                               {"PRIORITY", "priority"},
                                                               {"OTHER", format_other_fields}});
  invocation.print_result(
      result, vm_table + (inventory->rules.empty() ? "" : "\n" + format_rules(result.at("rules"))));
  return {};
}

template <typename Message>
Status read_messages(Invocation& invocation, const std::string& target, const char* key,
                     std::vector<Message>& messages) {
  const Result<Json> response = read_resource(invocation, target);
  QFENCE_RETURN_IF_ERROR(response);
  for (const Json& element : response->at(key)) {
    QFENCE_RETURN_IF_ERROR(convert_from_json(element, messages.emplace_back()));
  }
  return {};
}

Status export_inventory(Invocation& invocation) {
  Inventory inventory;
  QFENCE_RETURN_IF_ERROR(read_messages(invocation, "/v1/vms?view=spec", "vms", inventory.vms));
  QFENCE_RETURN_IF_ERROR(read_messages(invocation, "/v1/rules", "rules", inventory.rules));
  const Result<Json> status = read_resource(invocation, "/v1/status");
  QFENCE_RETURN_IF_ERROR(status);
  for (const Json& datastore : status->value("datastores", Json::array())) {
    QFENCE_RETURN_IF_ERROR(
        convert_from_json(datastore.at("spec"), inventory.datastores.emplace_back()));
  }
  const Result<Json> hosts = read_resource(invocation, "/v1/hosts");
  QFENCE_RETURN_IF_ERROR(hosts);
  for (const Json& host : hosts->at("hosts")) {
    if (!host.value("labels", Json()).empty()) {
      QFENCE_RETURN_IF_ERROR(
          convert_from_json({{"name", host.at("name")}, {"labels", host.at("labels")}},
                            inventory.hosts.emplace_back()));
    }
  }
  return write_inventory(invocation, std::move(inventory));
}

Status import_proxmox(Invocation& invocation) {
  Result<Inventory> inventory =
      proxmox::import_directory(invocation.get_string("DIR"), invocation.has_argument("--use-names")
                                                                  ? proxmox::VmNaming::kByName
                                                                  : proxmox::VmNaming::kById);
  QFENCE_RETURN_IF_ERROR(inventory);
  inventory->warnings.emplace_back(
      "disks and devices are not converted: add libvirt_xml_file to each VM, and remove the VM "
      "from "
      "Proxmox's HA manager and stop it there before you apply the inventory");
  return write_inventory(invocation, std::move(*inventory));
}

// Waits for each VM that has an adopt_host.
ProgressProbe make_adoption_probe() {
  return [](Invocation& invocation) -> Result<Progress> {
    Inventory inventory;
    QFENCE_RETURN_IF_ERROR(read_messages(invocation, "/v1/vms?view=spec", "vms", inventory.vms));
    std::erase_if(inventory.vms,
                  [](const cluster_pb::VmSpec& vm) { return vm.adopt_host().empty(); });
    return make_inventory_probe(collect_vm_names(inventory))(invocation);
  };
}

Status import_libvirt(Invocation& invocation) {
  const std::string intent = dump_json(
      {{"import", invocation.get_list("NAME")}, {"hosts", invocation.get_list("--hosts")}});
  // A repetition would not discover the domains that it has adopted.
  if (!invocation.has_argument("--output")) {
    if (const auto status = replay_change(invocation, {.target = "/v1/vms/apply",
                                                       .description = "adopt domains",
                                                       .probe = make_adoption_probe(),
                                                       .intent = intent})) {
      return *status;
    }
  }
  Result<Inventory> inventory = discover_domains(invocation);
  QFENCE_RETURN_IF_ERROR(inventory);
  if (invocation.has_argument("--output")) {
    return write_inventory(invocation, std::move(*inventory));
  }
  print_warnings(*inventory);
  if (inventory->vms.empty()) {
    invocation.print_result({{"added", Json::array()}}, "found no running domain to adopt\n");
    return {};
  }
  Json body = convert_inventory_to_json(*inventory);
  body["create_only"] = true;
  return execute_change(
      invocation,
      {.target = "/v1/vms/apply",
       .body = dump_json(body),
       .description = "adopt " + format_count(inventory->vms.size(), "domain"),
       .probe = make_inventory_probe(collect_vm_names(*inventory)),
       .format_details = std::bind_front(format_differences, invocation.has_argument("--dry-run")),
       .intent = intent});
}

}  // namespace

std::vector<Command> get_inventory_commands() {
  const Parameter file{"FILE", Arity::kRequired, "A TOML or CSV inventory; - is standard input"};
  const Parameter format{"--format", Arity::kOptional,
                         "toml or csv; default: the file's extension"};
  const Parameter output{"--output", Arity::kOptional,
                         "The file to write; default: TOML on standard output"};
  return {
      {"vm", "apply", "Add or replace the VMs and rules of an inventory",
       make_start_parameters(
           {file,
            format,
            {"--replace-disk", Arity::kFlag, kReplaceDiskHelp},
            {"--prune", Arity::kFlag, "Also stop and remove each VM that the file does not list"}}),
       apply_inventory},
      {"vm",
       "validate",
       "Check an inventory without a cluster and print its VMs",
       {file, format},
       validate_inventory},
      {"vm",
       "export",
       "Write all VMs and rules as an inventory",
       make_read_parameters({output, format}),
       export_inventory,
       {"config"}},
      {"import", "libvirt", "Adopt the hosts' running libvirt domains, without restarting them",
       make_change_parameters(
           {{"NAME", Arity::kZeroOrMore, "Domains or patterns such as 'web-*'; default: all"},
            {"--hosts", Arity::kZeroOrMore, "Only these hosts or racks"},
            {"--output", Arity::kOptional, "Adopt nothing; write an inventory for `vm apply`"}}),
       import_libvirt},
      {"import",
       "proxmox",
       "Convert Proxmox VE's HA resources, groups and rules",
       {{"DIR", Arity::kRequired, "A copy of /etc/pve"},
        output,
        format,
        {"--use-names", Arity::kFlag, "Name each VM as its configuration does, instead of vm-ID"}},
       import_proxmox}};
}

}  // namespace qfence::cli

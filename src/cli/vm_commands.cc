#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/command_table.h"
#include "cli/disk_text.h"
#include "cli/inventory/field_text.h"
#include "cli/inventory/inventory_file.h"
#include "cli/move_outcomes.h"
#include "cli/placement_progress.h"
#include "cli/selection_progress.h"
#include "cli/text_format.h"
#include "cli/vm_progress.h"
#include "core/state/cluster.pb.h"
#include "core/state/validation.h"
#include "core/state/vm_selection.h"
#include "formats/json/proto_json.h"

namespace qfence::cli {
namespace {

using cluster_pb::VmSpec;
using VmHandler = std::function<Status(Invocation&, const std::string& name)>;

// Proxmox's vm:100 means vm-100.
std::string convert_proxmox_name(std::string name) {
  if (name.starts_with("vm:")) {
    name[2] = '-';
  }
  return name;
}

// Defines a command whose first parameter is a VM's name.
Command make_vm_command(std::string verb, std::string summary, std::vector<Parameter> parameters,
                        VmHandler handle, std::vector<std::string> aliases = {}) {
  parameters.insert(parameters.begin(), {"NAME", Arity::kRequired, "The VM"});
  const auto execute = [handle = std::move(handle)](Invocation& invocation) {
    const std::string name = convert_proxmox_name(invocation.get_string("NAME"));
    return validate_name("VM name", name).and_then([&] { return handle(invocation, name); });
  };
  return {"vm",    std::move(verb),   std::move(summary), std::move(parameters),
          execute, std::move(aliases)};
}

std::string format_vm_state(const Json& vm) {
  if (vm.contains("guest_state") && !vm.at("host_failed")) {
    return fmt::format("{} ({})", format_value(vm.at("state")), format_value(vm.at("guest_state")));
  }
  return format_value(vm.at("state")) + (vm.at("host_failed") ? " (host failed)" : "");
}

std::string format_vm_detail(const Json& vm) {
  std::vector<std::string> parts;
  if (vm.contains("queue_position")) {
    parts.push_back(fmt::format("position {}, waiting {}", format_value(vm.at("queue_position")),
                                format_duration(vm.at("waiting_ms"))));
  }
  if (!vm.at("reason").is_null()) {
    parts.push_back(format_value(vm.at("reason")));
  }
  if (vm.contains("problem")) {
    parts.push_back("problem: " + format_value(vm.at("problem")));
  }
  if (vm.contains("restart_pending")) {
    parts.emplace_back("a changed definition applies at the next start");
  }
  return fmt::format("{}", fmt::join(parts, "; "));
}

Status list_vms(Invocation& invocation) {
  const std::string query = append_vm_names(
      make_query(invocation,
                 {"state", "readiness", "host", "rack", "enabled", "tag", "search", "limit"}),
      invocation);
  return print_resource(invocation, "/v1/vms" + query, [](const Json& response) {
    return format_table(response.at("vms"), {{"NAME", "name"},
                                             {"STATE", format_vm_state},
                                             {"HOST", "host"},
                                             {"EPOCH", "epoch"},
                                             {"MEMORY", "memory_mib", format_memory},
                                             {"VCPUS", "vcpus"},
                                             {"PRIORITY", "priority"},
                                             {"READINESS", "readiness"},
                                             {"DETAIL", format_vm_detail}});
  });
}

Status show_vm(Invocation& invocation, const std::string& name) {
  return print_resource(invocation, get_vm_target(name), [](const Json& response) {
    Json fields = response.at("vm");
    fields.update(response.at("spec"));
    if (fields.contains("libvirt_xml")) {
      fields["libvirt_xml"] = "shown by --json";
    }
    const Json disks = response.value("disks", Json::array());
    return format_fields(fields) + (disks.empty() ? "" : "\n" + format_disk_table(disks));
  });
}

Status explain_vm(Invocation& invocation, const std::string& name) {
  return print_resource(invocation, get_vm_target(name) + "/explain", [&](const Json& response) {
    const Json& vm = response.at("vm");
    std::string text = format_rows(
        {{"VM", fmt::format("{}: {}, {}, priority {}", name, format_memory(vm.at("memory_mib")),
                            format_count(vm.at("vcpus"), "vCPU"), format_value(vm.at("priority")))},
         {"State", format_vm_state(vm)},
         {"Readiness", format_value(vm.value("readiness", Json()))},
         {"Host", format_value(vm.at("host"))},
         {"Epoch", format_value(vm.at("epoch"))},
         {"Reason", format_vm_detail(vm)},
         {"Rules", format_value(response.at("rules"))}});
    text += "\nHistory\n";
    for (const Json& event : response.at("history")) {
      text += format_event(event);
    }
    return text;
  });
}

std::vector<Parameter> make_spec_parameters(Arity size_arity) {
  const Arity optional = Arity::kOptional;
  return make_start_parameters(
      {{"--memory-mib", size_arity, "Memory that the VM reserves"},
       {"--vcpus", size_arity, "Virtual CPUs that the VM reserves"},
       {"--priority", optional, "0 to 1000, higher first; default 500"},
       {"--state", optional, "started or enabled (the default); stopped or disabled"},
       {"--ha", optional, "true (the default) to restart it after a failure, or false"},
       {"--max-restart", optional, "Restarts on one host after a crash"},
       {"--max-relocate", optional, "Further hosts to try before the error state"},
       {"--initial-hosts", Arity::kZeroOrMore, "Hosts or racks for the first placement"},
       {"--tags", Arity::kZeroOrMore, "All of its tags, by which commands and rules select it"},
       {"--libvirt-xml-file", optional, "Domain XML; required on libvirt hosts"},
       {"--replace-disk", Arity::kFlag, kReplaceDiskHelp},
       {"--adopt-host", optional, "The host on which the domain already runs"},
       {"--storage-enforces-epochs", optional, "true if its storage rejects stale epochs"},
       {"--live-migration", optional, "true if a drain migrates it live, or false"},
       {"--shutdown-timeout-ms", optional, "Time for a graceful shutdown before the kill"},
       {"--guest-timeout-ms", optional, "Restart it if its agent is silent this long; 0 is never"},
       {"--guest-restart-interval-ms", optional,
        "Least time between such restarts; default 600000"},
       {"--ready-check", optional,
        "agent, exec:COMMAND, tcp:ADDRESS:PORT or http:URL; '' for none"},
       {"--ready-timeout-ms", optional, "Time to become ready; default 300000"},
       {"--boot-ms", optional, "A stand-in's delay before its first write"},
       {"--write-interval-ms", optional, "A stand-in's interval between writes"}});
}

Status apply_spec_options(const Invocation& invocation, VmSpec& spec) {
  QFENCE_RETURN_IF_ERROR(set_fields_from_options(invocation, spec));
  if (invocation.has_argument("--state")) {
    const std::string state = invocation.get_string("--state");
    spec.set_enabled(state == "started" || state == "enabled");
    if (!spec.enabled() && state != "stopped" && state != "disabled") {
      return make_error(ErrorCode::kInvalidArgument,
                        "--state '{}': expected started, enabled, stopped or disabled", state);
    }
  }
  if (invocation.has_argument("--libvirt-xml-file")) {
    const Result<std::string> xml = read_libvirt_xml(invocation.get_string("--libvirt-xml-file"));
    QFENCE_RETURN_IF_ERROR(xml);
    spec.set_libvirt_xml(*xml);
  }
  return {};
}

Status add_vm(Invocation& invocation, const std::string& name) {
  VmSpec spec;
  spec.set_name(name);
  QFENCE_RETURN_IF_ERROR(apply_spec_options(invocation, spec));
  QFENCE_RETURN_IF_ERROR(validate_vm_spec(spec));
  cluster_pb::ApplyVms request;
  *request.add_vms() = spec;
  request.set_create_only(true);
  request.set_replace_disks(invocation.has_argument("--replace-disk"));
  return execute_change(invocation,
                        {.target = request.replace_disks() ? "/v1/vms/apply" : "/v1/vms",
                         .body = request.replace_disks() ? format_body(request) : format_body(spec),
                         .description = "add VM " + name,
                         .probe = make_vm_probe(name, get_expected_enabled("add", spec))});
}

Status try_set_vm(Invocation& invocation, const std::string& name, Change change,
                  const Json& patch) {
  const Result<Json> current = read_resource(invocation, get_vm_target(name));
  if (!current && current.error().code == ErrorCode::kNotFound) {
    return replay_change(invocation, change).value_or(tl::unexpected(current.error()));
  }
  QFENCE_RETURN_IF_ERROR(current);
  cluster_pb::ApplyVms request;
  VmSpec& spec = *request.add_vms();
  Json fields = current->at("spec");
  fields.erase("enabled");  // Preserves a concurrent enable or disable.
  fields.update(patch);
  QFENCE_RETURN_IF_ERROR(convert_from_json(fields, spec));
  QFENCE_RETURN_IF_ERROR(validate_vm_spec(spec));
  request.set_replace_disks(invocation.has_argument("--replace-disk"));
  change.body = format_body(request);
  change.if_match = current->value("etag", "");
  return execute_change(invocation, change);
}

// Reads the definition again after each concurrent change, so that no field of that one is lost.
Status set_vm(Invocation& invocation, const std::string& name) {
  VmSpec fields;
  fields.set_name(name);
  QFENCE_RETURN_IF_ERROR(apply_spec_options(invocation, fields));
  const Json patch = convert_patch_to_json(invocation, fields);
  const auto make_probe = [&](const Json& response) {
    const ProgressProbe probe = make_vm_probe(name, get_expected_enabled("set", fields));
    const auto is_affected = [&](const Json& vm, const cluster_pb::Rule& rule) {
      return vm.at("name") == name && has_common_name(rule.tags(), fields.tags());
    };
    // A tag can subject the VM to a rule.
    return !fields.tags().empty()
               ? chain_probes({make_placement_probe(response, is_affected), probe})
               : probe;
  };
  const Change change{.target = "/v1/vms/apply",
                      .description = "change VM " + name,
                      .format_details = invocation.has_argument("--dry-run")
                                            ? std::bind_front(format_differences, true)
                                            : Formatter(),
                      .intent = dump_json(patch),
                      .make_probe = make_probe};
  return retry_after_concurrent_change([&] { return try_set_vm(invocation, name, change, patch); });
}

Status remove_vm(Invocation& invocation, const std::string& name) {
  return execute_change(invocation, {.method = "DELETE",
                                     .target = get_vm_target(name),
                                     .description = "stop and remove VM " + name,
                                     .probe = make_removal_probe(name)});
}

Status switch_vm(const std::string& verb, Invocation& invocation, const std::string& name) {
  return execute_change(
      invocation, {.target = get_vm_target(name) + "/" + verb,
                   .body = invocation.has_argument("--force") ? R"({"force": true})" : "",
                   .description = verb + " VM " + name,
                   .probe = verb == "release" ? make_removal_probe(name)
                                              : make_vm_probe(name, get_expected_enabled(verb))});
}

// `request` is a MigrateVm or a ChangeVms.
Status apply_move_options(const Invocation& invocation, auto& request) {
  if (invocation.has_argument("HOST") && invocation.has_argument("--to")) {
    return make_error(ErrorCode::kInvalidArgument, "specify either HOST or --to");
  }
  request.set_to(invocation.get_string("HOST"));
  QFENCE_RETURN_IF_ERROR(set_fields_from_options(invocation, request));
  if (invocation.has_argument("HOST") || invocation.has_argument("--to")) {
    QFENCE_RETURN_IF_ERROR(validate_name("host name", request.to()));
  }
  return {};
}

Status move_vm(const std::string& verb, Invocation& invocation, const std::string& name) {
  cluster_pb::MigrateVm request;  // Its fields include those of a relocation.
  QFENCE_RETURN_IF_ERROR(apply_move_options(invocation, request));
  const auto make_probe = [&](const Json& response) {
    return add_live_migration_check(make_move_probe(name, response.at("revision"), request.to()),
                                    response,
                                    [name](const std::string& other) { return other == name; });
  };
  return execute_change(invocation, {.target = get_vm_target(name) + "/" + verb,
                                     .body = format_body(request),
                                     .description = verb + " VM " + name,
                                     .make_probe = make_probe});
}

std::string format_selection(bool is_dry_run, bool has_fields, const Json& response) {
  if (has_fields || response.contains("replayed")) {
    return format_differences(is_dry_run, response);
  }
  const std::vector<std::string> names = response.value("selected", Json::array());
  return fmt::format("  {} selected: {}\n", names.size(),
                     is_dry_run ? format_names(names, names.size()) : format_names(names));
}

Status change_vms(const std::string& verb, Invocation& invocation,
                  const std::vector<std::string>& names) {
  cluster_pb::ChangeVms request;
  QFENCE_RETURN_IF_ERROR(set_field_from_text(request, "action", verb));
  request.mutable_vms()->Add(names.begin(), names.end());
  QFENCE_RETURN_IF_ERROR(apply_move_options(invocation, request));
  if (verb == "set") {
    // A request cannot tell false from an absent value of this field.
    if (invocation.has_argument("--storage-enforces-epochs")) {
      return make_error(ErrorCode::kInvalidArgument, "--storage-enforces-epochs takes one VM");
    }
    if (invocation.has_argument("--replace-disk")) {
      return make_error(ErrorCode::kInvalidArgument, "--replace-disk takes one VM");
    }
    QFENCE_RETURN_IF_ERROR(apply_spec_options(invocation, *request.mutable_fields()));
  }
  Json body = convert_to_json(request);
  if (verb == "set") {
    body["fields"] = convert_patch_to_json(invocation, request.fields());
  }
  const auto make_probe = std::bind_front(make_selection_probe, verb, request);
  return execute_change(invocation,
                        {.target = "/v1/vms/change",
                         .body = dump_json(body),
                         .description = verb + " VMs",
                         .format_details = std::bind_front(
                             format_selection, invocation.has_argument("--dry-run"), verb == "set"),
                         .make_probe = make_probe});
}

// Like make_vm_command, but it also takes several names, patterns and --tag. `handle` gets the
// requests for one name, which also work below feature version 1.
Command make_selection_command(const std::string& verb, std::string summary,
                               std::vector<Parameter> parameters, VmHandler handle,
                               std::vector<std::string> aliases = {}) {
  const bool has_host = parameters.front().is_positional();
  parameters.insert(
      parameters.begin(),
      {{"NAME", has_host ? Arity::kOptional : Arity::kZeroOrMore,
        "VMs or patterns such as 'web-*', separated by commas; all change or none"},
       {"--tag", Arity::kOptional, "Only VMs with this tag; all of them without NAME"}});
  const auto execute = [verb, handle = std::move(handle)](Invocation& invocation) -> Status {
    std::vector<std::string> names;
    for (const std::string& argument : invocation.get_list("NAME")) {
      for (const std::string& name : split_list(argument)) {
        names.push_back(convert_proxmox_name(name));
        QFENCE_RETURN_IF_ERROR(is_name_pattern(name) ? Status()
                                                     : validate_name("VM name", names.back()));
      }
    }
    // An empty shell variable must not widen the selection to every VM of the tag.
    if (names.empty() && (invocation.has_argument("NAME") || !invocation.has_argument("--tag"))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "NAME is required: specify VMs, a pattern or --tag");
    }
    const bool is_single_vm =
        names.size() == 1 && !is_name_pattern(names.front()) && !invocation.has_argument("--tag") &&
        !invocation.has_argument("--add-tags") && !invocation.has_argument("--remove-tags");
    return is_single_vm ? handle(invocation, names.front()) : change_vms(verb, invocation, names);
  };
  return {"vm", verb, std::move(summary), std::move(parameters), execute, std::move(aliases)};
}

}  // namespace

std::vector<Command> get_vm_commands() {
  const Parameter host{"HOST", Arity::kOptional, "The destination; default: the planner's choice"};
  const Parameter to{"--to", Arity::kOptional, "The same as HOST"};
  const Parameter bandwidth{"--bandwidth-mib-s", Arity::kOptional,
                            "Bandwidth cap; default: the cluster's setting; 0 is unlimited"};
  std::vector<Parameter> set_parameters = make_spec_parameters(Arity::kOptional);
  set_parameters.insert(set_parameters.begin(),
                        {{"--add-tags", Arity::kZeroOrMore, "Tags to add"},
                         {"--remove-tags", Arity::kZeroOrMore, "Tags to remove"}});
  return {
      {"vm", "list", "List VMs",
       make_read_parameters(
           {{"NAME", Arity::kZeroOrMore, "VMs or patterns such as 'web-*'; default: all"},
            {"--state", Arity::kOptional, "Only this state, such as running or queued"},
            {"--readiness", Arity::kOptional, "booting, ready, not_ready or unknown"},
            {"--host", Arity::kOptional, "Only VMs on this host"},
            {"--rack", Arity::kOptional, "Only VMs in this rack"},
            {"--enabled", Arity::kOptional, "true or false"},
            {"--tag", Arity::kOptional, "Only VMs that have this tag"},
            {"--search", Arity::kOptional, "Only names that contain this text"},
            {"--limit", Arity::kOptional, "At most this many VMs"}}),
       list_vms},
      make_vm_command("show", "Show a VM's state and definition", make_read_parameters(), show_vm),
      make_vm_command("explain", "Tell why a VM is where it is", make_read_parameters(),
                      explain_vm),
      make_vm_command("add", "Define a VM", make_spec_parameters(Arity::kRequired), add_vm),
      make_selection_command("set", "Change a VM's definition or requested state", set_parameters,
                             set_vm),
      make_selection_command("remove", "Stop a VM and delete its definition, but not its disk",
                             make_change_parameters(), remove_vm),
      make_selection_command("release", "Remove a VM, and leave it running under plain libvirt",
                             make_change_parameters(), std::bind_front(switch_vm, "release")),
      make_selection_command("enable", "Keep a VM running; also ends its error state",
                             make_start_parameters(), std::bind_front(switch_vm, "enable"),
                             {"start"}),
      make_selection_command("disable", "Stop a VM and keep it stopped",
                             make_change_parameters({{"--force", Arity::kFlag,
                                                      "Kill it at once, also during a shutdown"}}),
                             std::bind_front(switch_vm, "disable"), {"stop"}),
      make_selection_command("relocate", "Stop a VM and start it on another host",
                             make_start_parameters({host, to}),
                             std::bind_front(move_vm, "relocate")),
      make_selection_command("restart", "Shut a running VM down and start it again",
                             make_start_parameters(), std::bind_front(switch_vm, "restart")),
      make_selection_command(
          "cancel-migration", "Stop a live migration; the guest stays on its host",
          make_change_parameters(), std::bind_front(switch_vm, "cancel-migration")),
      make_selection_command("migrate", "Move a running VM to another host, live",
                             make_start_parameters({host, to, bandwidth}),
                             std::bind_front(move_vm, "migrate"))};
}

}  // namespace qfence::cli

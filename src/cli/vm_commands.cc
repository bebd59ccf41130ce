#include <nlohmann/json.hpp>

#include "cli/command_table.h"
#include "cli/inventory/inventory_file.h"
#include "cli/text_format.h"
#include "cli/vm_progress.h"
#include "core/state/cluster.pb.h"
#include "core/state/validation.h"
#include "formats/json/proto_json.h"

namespace qfence::cli {
namespace {

using cluster_pb::VmSpec;
using VmHandler = std::function<Status(Invocation&, const std::string& name)>;

// Defines a command whose first parameter is a VM's name. Proxmox's vm:100 means vm-100.
Command make_vm_command(std::string verb, std::string summary, std::vector<Parameter> parameters,
                        VmHandler handle, std::vector<std::string> aliases = {}) {
  parameters.insert(parameters.begin(), {"NAME", Arity::kRequired, "The VM"});
  const auto execute = [handle = std::move(handle)](Invocation& invocation) {
    std::string name = invocation.get_string("NAME");
    if (name.starts_with("vm:")) {
      name[2] = '-';
    }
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
  const std::string query =
      make_query(invocation, {"state", "host", "rack", "enabled", "search", "limit"});
  return print_resource(invocation, "/v1/vms" + query, [](const Json& response) {
    return format_table(response.at("vms"), {{"NAME", "name"},
                                             {"STATE", format_vm_state},
                                             {"HOST", "host"},
                                             {"EPOCH", "epoch"},
                                             {"MEMORY", "memory_mib", format_memory},
                                             {"VCPUS", "vcpus"},
                                             {"PRIORITY", "priority"},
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
    return format_fields(fields);
  });
}

Status explain_vm(Invocation& invocation, const std::string& name) {
  return print_resource(invocation, get_vm_target(name) + "/explain", [&](const Json& response) {
    const Json& vm = response.at("vm");
    std::string text = format_rows(
        {{"VM", fmt::format("{}: {}, {}, priority {}", name, format_memory(vm.at("memory_mib")),
                            format_count(vm.at("vcpus"), "vCPU"), format_value(vm.at("priority")))},
         {"State", format_vm_state(vm)},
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
  return make_change_parameters(
      {{"--memory-mib", size_arity, "Memory that the VM reserves"},
       {"--vcpus", size_arity, "Virtual CPUs that the VM reserves"},
       {"--priority", optional, "0 to 1000, higher first; default 500"},
       {"--state", optional, "started or enabled (the default); stopped or disabled"},
       {"--ha", optional, "true (the default) to restart it after a failure, or false"},
       {"--max-restart", optional, "Restarts on one host after a crash"},
       {"--max-relocate", optional, "Further hosts to try before the error state"},
       {"--initial-hosts", Arity::kZeroOrMore, "Hosts or racks for the first placement"},
       {"--libvirt-xml-file", optional, "Domain XML; required on libvirt hosts"},
       {"--adopt-host", optional, "The host on which the domain already runs"},
       {"--storage-enforces-epochs", optional, "true if its storage rejects stale epochs"},
       {"--live-migration", optional, "true if a drain migrates it live, or false"},
       {"--shutdown-timeout-ms", optional, "Time for a graceful shutdown before the kill"},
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
  return validate_vm_spec(spec);
}

Status add_vm(Invocation& invocation, const std::string& name) {
  VmSpec spec;
  spec.set_name(name);
  QFENCE_RETURN_IF_ERROR(apply_spec_options(invocation, spec));
  return execute_change(invocation, {.target = "/v1/vms",
                                     .body = format_body(spec),
                                     .description = "add VM " + name,
                                     .probe = make_vm_probe(name)});
}

Status try_set_vm(Invocation& invocation, const std::string& name) {
  const Result<Json> current = read_resource(invocation, get_vm_target(name));
  QFENCE_RETURN_IF_ERROR(current);
  cluster_pb::ApplyVms request;
  VmSpec& spec = *request.add_vms();
  QFENCE_RETURN_IF_ERROR(convert_from_json(current->at("spec"), spec));
  spec.clear_enabled();  // Preserves a concurrent enable or disable.
  QFENCE_RETURN_IF_ERROR(apply_spec_options(invocation, spec));
  return execute_change(invocation,
                        {.target = "/v1/vms/apply",
                         .body = format_body(request),
                         .description = "change VM " + name,
                         .probe = make_vm_probe(name),
                         .format_details = invocation.has_argument("--dry-run")
                                               ? std::bind_front(format_differences, true)
                                               : Formatter(),
                         .if_match = current->value("etag", "")});
}

// Reads the definition again after each concurrent change, so that no field of that one is lost.
Status set_vm(Invocation& invocation, const std::string& name) {
  constexpr int kMaxAttemptCount = 100;
  for (int attempt_count = 1;; ++attempt_count) {
    Status status = try_set_vm(invocation, name);
    if (status || status.error().code != ErrorCode::kPreconditionFailed ||
        attempt_count == kMaxAttemptCount) {
      return status;
    }
  }
}

Status remove_vm(Invocation& invocation, const std::string& name) {
  return execute_change(invocation, {.method = "DELETE",
                                     .target = get_vm_target(name),
                                     .description = "stop and remove VM " + name,
                                     .probe = make_removal_probe(name)});
}

Status switch_vm(const std::string& verb, Invocation& invocation, const std::string& name) {
  return execute_change(invocation,
                        {.target = get_vm_target(name) + "/" + verb,
                         .body = invocation.has_argument("--force") ? R"({"force": true})" : "",
                         .description = verb + " VM " + name,
                         .probe = make_vm_probe(name)});
}

Status move_vm(const std::string& verb, Invocation& invocation, const std::string& name) {
  if (invocation.has_argument("HOST") && invocation.has_argument("--to")) {
    return make_error(ErrorCode::kInvalidArgument, "specify either HOST or --to");
  }
  cluster_pb::MigrateVm request;  // Its fields include those of a relocation.
  request.set_to(invocation.get_string("HOST"));
  QFENCE_RETURN_IF_ERROR(set_fields_from_options(invocation, request));
  if (invocation.has_argument("HOST") || invocation.has_argument("--to")) {
    QFENCE_RETURN_IF_ERROR(validate_name("host name", request.to()));
  }
  std::string source;
  if (invocation.has_argument("--wait")) {
    const Result<Json> current = read_resource(invocation, get_vm_target(name));
    QFENCE_RETURN_IF_ERROR(current);
    source = format_value(current->at("vm").at("host"));
  }
  return execute_change(invocation, {.target = get_vm_target(name) + "/" + verb,
                                     .body = format_body(request),
                                     .description = verb + " VM " + name,
                                     .probe = make_move_probe(name, source, request.to())});
}

Status expect_disk(Invocation& invocation, const std::string& name) {
  if (invocation.has_argument("PATH") == invocation.has_argument("--cancel")) {
    return make_error(ErrorCode::kInvalidArgument, "specify either PATH or --cancel");
  }
  cluster_pb::ExpectDisk request;
  request.set_target(invocation.get_string("TARGET"));
  request.set_path(invocation.get_string("PATH"));
  return execute_change(invocation,
                        {.target = get_vm_target(name) + "/expect-disk",
                         .body = format_body(request),
                         .description = fmt::format("{} the next image of disk {} of VM {}",
                                                    request.path().empty() ? "forget" : "record",
                                                    request.target(), name)});
}

}  // namespace

std::vector<Command> get_vm_commands() {
  const Parameter host{"HOST", Arity::kOptional, "The destination; default: the planner's choice"};
  const Parameter to{"--to", Arity::kOptional, "The same as HOST"};
  const Parameter bandwidth{"--bandwidth-mib-s", Arity::kOptional,
                            "Bandwidth cap; default: the cluster's setting; 0 is unlimited"};
  return {
      {"vm", "list", "List VMs",
       make_read_parameters(
           {{"--state", Arity::kOptional, "Only this state, such as running or queued"},
            {"--host", Arity::kOptional, "Only VMs on this host"},
            {"--rack", Arity::kOptional, "Only VMs in this rack"},
            {"--enabled", Arity::kOptional, "true or false"},
            {"--search", Arity::kOptional, "Only names that contain this text"},
            {"--limit", Arity::kOptional, "At most this many VMs"}}),
       list_vms},
      make_vm_command("show", "Show a VM's state and definition", make_read_parameters(), show_vm),
      make_vm_command("explain", "Tell why a VM is where it is", make_read_parameters(),
                      explain_vm),
      make_vm_command("add", "Define a VM", make_spec_parameters(Arity::kRequired), add_vm),
      make_vm_command("set", "Change a VM's definition or requested state",
                      make_spec_parameters(Arity::kOptional), set_vm),
      make_vm_command("remove", "Stop a VM and delete its definition, but not its disk",
                      make_change_parameters(), remove_vm),
      make_vm_command("enable", "Keep a VM running; also ends its error state",
                      make_change_parameters(), std::bind_front(switch_vm, "enable"), {"start"}),
      make_vm_command("disable", "Stop a VM and keep it stopped",
                      make_change_parameters(
                          {{"--force", Arity::kFlag, "Kill it at once, also during a shutdown"}}),
                      std::bind_front(switch_vm, "disable"), {"stop"}),
      make_vm_command("relocate", "Stop a VM and start it on another host",
                      make_change_parameters({host, to}), std::bind_front(move_vm, "relocate")),
      make_vm_command("cancel-migration", "Stop a live migration; the guest stays on its host",
                      make_change_parameters(), std::bind_front(switch_vm, "cancel-migration")),
      make_vm_command(
          "expect-disk",
          "Record the image to which a snapshot or block job is about to switch a disk",
          make_change_parameters({{"TARGET", Arity::kRequired, "The disk, such as vda"},
                                  {"PATH", Arity::kOptional, "The new image's absolute path"},
                                  {"--cancel", Arity::kFlag, "Remove the disk's record instead"}}),
          expect_disk),
      make_vm_command("migrate", "Move a running VM to another host, live",
                      make_change_parameters({host, to, bandwidth}),
                      std::bind_front(move_vm, "migrate"))};
}

}  // namespace qfence::cli

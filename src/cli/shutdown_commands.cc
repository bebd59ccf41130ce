// The commands that stop all VMs, and start them again.

#include <nlohmann/json.hpp>

#include "base/os/clock.h"
#include "base/text.h"
#include "cli/command_table.h"
#include "cli/text_format.h"
#include "cli/vm_progress.h"

namespace qfence::cli {
namespace {

Result<Progress> probe_stop(Invocation& invocation) {
  const Result<Json> response = invocation.fetch_json({.target = "/v1/cluster/stop-vms"});
  QFENCE_RETURN_IF_ERROR(response);
  if (!response->at("stopped")) {
    return make_error(ErrorCode::kConflict, "another request has started the VMs");
  }
  const std::size_t count = response->at("remaining_vm_count");
  return Progress{count == 0, format_count(count, "VM") + " left to stop"};
}

// A VM that has waited for its host counts as blocked until the plan that follows the wait.
ProgressProbe make_start_probe(EnabledByName vms) {
  return [probe_vms = make_inventory_probe(std::move(vms)), progress_time = read_monotonic_time()](
             Invocation& invocation) mutable -> Result<Progress> {
    const Result<Json> response = invocation.fetch_json({.target = "/v1/cluster/stop-vms"});
    QFENCE_RETURN_IF_ERROR(response);
    if (const std::vector<std::string> names = response->at("rejoining_hosts"); !names.empty()) {
      progress_time = read_monotonic_time();
      return Progress{false, "waiting for these hosts to join: " + format_names(names)};
    }
    Result<Progress> progress = probe_vms(invocation);
    if (!progress && progress.error().code == ErrorCode::kConflict &&
        read_monotonic_time() - progress_time < from_milliseconds(kQueueTimeoutMs)) {
      return Progress{false, progress.error().message};
    }
    return progress;
  };
}

Status stop_vms(Invocation& invocation) {
  return execute_change(
      invocation,
      {.target = "/v1/cluster/stop-vms", .description = "stop all VMs", .probe = probe_stop});
}

Status start_vms(Invocation& invocation) {
  const Result<Json> stop = read_resource(invocation, "/v1/cluster/stop-vms");
  QFENCE_RETURN_IF_ERROR(stop);
  EnabledByName vms;
  for (const Json& name : stop->at("vms")) {
    vms.try_emplace(name.get<std::string>());
  }
  const auto format_details = [count = vms.size()](const Json& /*response*/) {
    return fmt::format("  {} to start\n", format_count(count, "VM"));
  };
  return execute_change(invocation, {.target = "/v1/cluster/start-vms",
                                     .description = "start the stopped VMs",
                                     .probe = make_start_probe(std::move(vms)),
                                     .format_details = format_details});
}

}  // namespace

std::vector<Command> get_shutdown_commands() {
  return {{"cluster", "stop-vms", "Shut down every VM, dependents first, until start-vms",
           make_change_parameters(), stop_vms},
          {"cluster", "start-vms", "Start the VMs that stop-vms has stopped, by priority and rules",
           make_start_parameters(), start_vms}};
}

}  // namespace qfence::cli

#include <nlohmann/json.hpp>

#include "cli/command_table.h"
#include "cli/disk_text.h"
#include "cli/requests.h"
#include "cli/selection_progress.h"
#include "cli/vm_progress.h"
#include "core/state/validation.h"

namespace qfence::cli {
namespace {

Status list_disks(Invocation& invocation) {
  std::string target = append_vm_names("/v1/disks", invocation);
  if (invocation.has_argument("--all")) {
    target = append_query(target, "all", "true");
  }
  return print_resource(invocation, target, [](const Json& response) {
    return format_disk_table(response.at("disks"));
  });
}

Status confirm_disks(Invocation& invocation) {
  const std::string name = invocation.get_string("NAME");
  QFENCE_RETURN_IF_ERROR(validate_name("VM name", name));
  return execute_change(invocation, {.target = get_vm_target(name) + "/confirm-disks",
                                     .description = "confirm the disks of VM " + name,
                                     .probe = make_vm_probe(name, get_expected_enabled("set"))});
}

}  // namespace

std::vector<Command> get_disk_commands() {
  return {{"disk", "list", "List the VMs' disks and their images",
           make_read_parameters(
               {{"NAME", Arity::kZeroOrMore, "VMs or patterns such as 'web-*'; default: all"},
                {"--all", Arity::kFlag, "Also list former images, and those of removed VMs"}}),
           list_disks},
          {"disk", "confirm",
           "Declare that the images in a stopped VM's XML are current, and discard later writes",
           make_change_parameters({{"NAME", Arity::kRequired, "The VM"}}), confirm_disks}};
}

}  // namespace qfence::cli

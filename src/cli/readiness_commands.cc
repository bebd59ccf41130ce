#include <nlohmann/json.hpp>

#include "cli/command_table.h"
#include "cli/requests.h"
#include "cli/text_format.h"

namespace qfence::cli {
namespace {

Status check_vm_readiness(Invocation& invocation) {
  const std::string target = "/v1/readiness" + make_query(invocation, {"tag"});
  return print_resource(invocation, append_vm_names(target, invocation), [](const Json& response) {
    std::string text = format_table(response.at("vms"), {{"NAME", "name"},
                                                         {"HOSTS", "host_count"},
                                                         {"OTHER HOSTS", "other_host_count"},
                                                         {"OBSTACLES", "obstacles"}});
    for (const Json& blocker : response.at("migration_obstacles")) {
      text += format_value(blocker) + "\n";
    }
    return text;
  });
}

}  // namespace

std::vector<Command> get_readiness_commands() {
  return {{"vm", "check", "Count the hosts that can start each VM, and show what the others lack",
           make_read_parameters(
               {{"NAME", Arity::kZeroOrMore, "VMs or patterns such as 'web-*'; default: all"},
                {"--tag", Arity::kOptional, "Only VMs with this tag"}}),
           check_vm_readiness}};
}

}  // namespace qfence::cli

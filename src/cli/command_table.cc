#include "cli/command_table.h"

#include <algorithm>

#include "config/client_config.h"

namespace qfence::cli {

std::vector<CommandGroup> get_command_groups() {
  return {{"vm", "Define, inspect and move VMs"},
          {"host", "Inspect, drain, add and remove hosts"},
          {"rack", "Configure a rack"},
          {"rule", "Manage placement and start-order rules", {"rules"}},
          {"disk", "Inspect and confirm the images of VMs"},
          {"datastore", "Declare, inspect and test shared storage"},
          {"incident", "Inspect past outages", {"incidents"}},
          {"cluster", "Found, configure, disarm and back up the cluster"},
          {"backup", "Inspect a backup file"},
          {"webhook", "Notify an HTTP receiver of outages"},
          {"token", "Manage API tokens"},
          {"import", "Convert another manager's configuration to an inventory"}};
}

std::vector<Command> get_all_commands() {
  std::vector<Command> commands;
  for (const auto get_commands : {
           get_status_commands,    get_vm_commands,       get_readiness_commands,
           get_inventory_commands, get_host_commands,     get_maintenance_commands,
           get_roll_commands,      get_shutdown_commands, get_failover_commands,
           get_rule_commands,      get_disk_commands,     get_datastore_commands,
           get_cluster_commands,   get_backup_commands,   get_webhook_commands,
           get_token_commands,     get_incident_commands, get_event_commands,
           get_setup_commands,     get_lab_commands,      get_documentation_commands,
       }) {
    std::ranges::move(get_commands(), std::back_inserter(commands));
  }
  return commands;
}

std::vector<Parameter> get_global_parameters() {
  return {
      {"--config", Arity::kOptional,
       fmt::format("Client configuration; default $QFENCE_CONFIG or {}", kDefaultClientConfigPath)},
      {"--endpoint", Arity::kOptional, "Use only the API at this IP:PORT"},
      {"--timeout-s", Arity::kOptional, "Timeout of one request, over all hosts; default 60"},
      {"--json", Arity::kFlag, "Print the result or the error as JSON"}};
}

}  // namespace qfence::cli

#pragma once

#include "cli/command.h"

namespace qfence::cli {

constexpr const char* kProgramSummary = "Operate a qfence high-availability cluster";

std::vector<CommandGroup> get_command_groups();
std::vector<Command> get_all_commands();
std::vector<Parameter> get_global_parameters();

// Each is defined in the source file of its topic.
std::vector<Command> get_status_commands();
std::vector<Command> get_vm_commands();
std::vector<Command> get_readiness_commands();
std::vector<Command> get_inventory_commands();
std::vector<Command> get_host_commands();
std::vector<Command> get_maintenance_commands();
std::vector<Command> get_roll_commands();
std::vector<Command> get_shutdown_commands();
std::vector<Command> get_failover_commands();
std::vector<Command> get_rule_commands();
std::vector<Command> get_disk_commands();
std::vector<Command> get_datastore_commands();
std::vector<Command> get_cluster_commands();
std::vector<Command> get_backup_commands();
std::vector<Command> get_webhook_commands();
std::vector<Command> get_token_commands();
std::vector<Command> get_incident_commands();
std::vector<Command> get_event_commands();
std::vector<Command> get_documentation_commands();
std::vector<Command> get_lab_commands();
std::vector<Command> get_setup_commands();

}  // namespace qfence::cli

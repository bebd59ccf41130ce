#pragma once

#include "cli/command.h"

namespace qfence::cli {

constexpr const char* kProgramSummary = "Operate a qfence high-availability cluster";

std::vector<CommandGroup> get_command_groups();
std::vector<Command> get_all_commands();
std::vector<Parameter> get_global_parameters();

// Each is defined in the source file of its topic.
std::vector<Command> get_lab_commands();

}  // namespace qfence::cli

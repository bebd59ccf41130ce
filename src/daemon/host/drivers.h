#pragma once

// A hypervisor driver is the program that the watchdog runs for each instance: qfence-simvm or
// qfence-libvirt. This file builds their command lines.

#include <string>
#include <vector>

#include "core/agent/instance_command.h"
#include "core/watchdog/instance_table.h"
#include "daemon/host/host_runtime_options.h"

namespace qfence {

std::filesystem::path get_driver_program(const HostRuntimeOptions& options);

InstanceRequest make_instance_request(const HostRuntimeOptions& options,
                                      const InstanceCommand& command);

// Returns the command line of a qfence-libvirt subcommand, with the options that all share.
std::vector<std::string> make_libvirt_arguments(const HostRuntimeOptions& options,
                                                const std::string& subcommand);

// How the libvirtd of a migration's source reaches this host's.
std::string get_migration_uri(const HostRuntimeOptions& options);

}  // namespace qfence

#include "daemon/host/drivers.h"

#include <algorithm>

#include "core/state/records.pb.h"
#include "formats/nbd/export_name.h"

namespace qfence {
namespace {

void append_option(LaunchSpec& launch, const char* name, const auto& value) {
  launch.arguments.emplace_back(name);
  launch.arguments.push_back(fmt::format("{}", value));
}

LaunchSpec make_stand_in_launch(const HostRuntimeOptions& options, const InstanceCommand& command) {
  const cluster_pb::VmSpec& spec = *command.spec;
  const std::vector<std::string>& shards = options.storage_addresses;
  LaunchSpec launch{.arguments = {get_driver_program(options)}};
  if (!shards.empty()) {
    append_option(launch, "--server", shards[nbd::choose_shard(spec.name(), shards.size())]);
  }
  if (std::ranges::count(command.opened_exports, spec.name()) != 0) {
    for (const std::string& address : shards) {
      append_option(launch, "--existing-on", address);
    }
  }
  append_option(launch, "--disk", spec.name());
  append_option(launch, "--boot-ms", spec.boot_ms());
  append_option(launch, "--write-interval-ms", spec.write_interval_ms());
  if (command.goal == InstanceGoal::kReceive) {
    append_option(launch, "--standby", options.migration_address);
  }
  return launch;
}

}  // namespace

std::string get_migration_uri(const HostRuntimeOptions& options) {
  if (!options.libvirt_migration_uri.empty()) {
    return options.libvirt_migration_uri;
  }
  const std::string& address = options.migration_address;
  const bool is_ipv6 = address.find(':') != std::string::npos;
  return fmt::format("qemu+tls://{}/system", is_ipv6 ? "[" + address + "]" : address);
}

namespace {

LaunchSpec make_libvirt_launch(const HostRuntimeOptions& options, const InstanceCommand& command) {
  const cluster_pb::VmSpec& spec = *command.spec;
  LaunchSpec launch{.arguments = make_libvirt_arguments(options, "run"),
                    .is_guest = true,
                    .input = spec.libvirt_xml() + "\n"};
  append_option(launch, "--name", spec.name());
  append_option(launch, "--memory-mib", spec.memory_mib());
  append_option(launch, "--vcpus", spec.vcpus());
  append_option(launch, "--pid-directory", options.libvirt_pid_directory.string());
  for (const std::string& address : options.storage_addresses) {
    append_option(launch, "--storage-address", address);
  }
  // With "=", a name that starts with "-" is no option.
  for (const std::string& name : command.opened_exports) {
    launch.arguments.push_back("--opened-export=" + name);
  }
  for (const std::string& name : command.conflicting_exports) {
    launch.arguments.push_back("--conflicting-export=" + name);
  }
  if (spec.storage_enforces_epochs()) {
    launch.arguments.emplace_back("--storage-enforces-epochs");
  }
  if (command.goal == InstanceGoal::kReceive) {
    append_option(launch, "--standby", get_migration_uri(options));
  } else if (command.is_adoption) {
    launch.arguments.emplace_back("--adopt");
  }
  return launch;
}

}  // namespace

std::filesystem::path get_driver_program(const HostRuntimeOptions& options) {
  static const std::filesystem::path own_directory =
      std::filesystem::read_symlink("/proc/self/exe").parent_path();
  return std::filesystem::absolute(options.program_directory.empty() ? own_directory
                                                                     : options.program_directory) /
         (options.hypervisor == HypervisorKind::kLibvirt ? "qfence-libvirt" : "qfence-simvm");
}

InstanceRequest make_instance_request(const HostRuntimeOptions& options,
                                      const InstanceCommand& command) {
  InstanceRequest request{.incarnation = command.incarnation,
                          .vm = command.vm,
                          .epoch = command.epoch,
                          .goal = command.goal,
                          .target_epoch = command.target_epoch,
                          .is_forced = command.is_forced,
                          .attributes = command.attributes,
                          .has_lost_storage = command.has_lost_storage,
                          .is_withdrawal = command.is_withdrawal};
  if (command.goal == InstanceGoal::kRun || command.goal == InstanceGoal::kReceive) {
    request.launch = options.hypervisor == HypervisorKind::kLibvirt
                         ? make_libvirt_launch(options, command)
                         : make_stand_in_launch(options, command);
    append_option(request.launch, "--epoch", command.epoch);
    append_option(request.launch, "--host", options.host_name);
  } else if (command.goal == InstanceGoal::kSend) {
    request.send_arguments =
        fmt::format("{} {} {} {}", command.migration_address, command.target_host_name,
                    command.target_epoch, command.migration_bandwidth_mib_s);
  }
  return request;
}

std::vector<std::string> make_libvirt_arguments(const HostRuntimeOptions& options,
                                                const std::string& subcommand) {
  return {get_driver_program(options),
          subcommand,
          "--uri",
          options.libvirt_uri,
          "--lock-directory",
          std::filesystem::absolute(options.watchdog_directory) / "domains"};
}

}  // namespace qfence

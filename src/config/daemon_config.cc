#include "config/daemon_config.h"

#include "base/links.h"
#include "config/toml_reader.h"

namespace qfence {
namespace {

HostRuntimeOptions read_runtime_options(TomlReader& reader) {
  HostRuntimeOptions options;
  options.watchdog_directory = reader.get_path("watchdog_directory", options.watchdog_directory);
  options.program_directory = reader.get_path("program_directory");
  options.storage_addresses = reader.get_addresses("storage");
  options.storage_tls_directory = reader.get_path("storage_tls_directory");
  options.storage_probe_paths = reader.get_paths("storage_probe_paths");
  options.migration_address = reader.get_string("migration_address");
  if (reader.has_key("migration_address") && !parse_ip_address(options.migration_address)) {
    reader.reject_key("migration_address", "must be an IP address without a port");
  }
  options.libvirt_uri = reader.get_string("libvirt_uri", options.libvirt_uri);
  options.libvirt_migration_uri =
      reader.get_string("libvirt_migration_uri", options.libvirt_migration_uri);
  options.libvirt_pid_directory =
      reader.get_path("libvirt_pid_directory", options.libvirt_pid_directory);
  options.reserved_memory_mib =
      reader.get_integer("reserved_memory_mib", options.reserved_memory_mib);
  options.reserved_cpus = reader.get_integer("reserved_cpus", options.reserved_cpus);
  options.vcpus_per_cpu = reader.get_integer("vcpus_per_cpu", options.vcpus_per_cpu, 64);
  if (options.vcpus_per_cpu == 0) {
    reader.reject_key("vcpus_per_cpu", "must be at least 1");
  }
  return options;
}

std::filesystem::path read_state_directory(TomlReader& reader) {
  const std::filesystem::path path = reader.get_path("state_directory", kFoundingStateName);
  return reader.has_key("state_directory") ? path : get_default_state_directory(path.parent_path());
}

// Founders that all start without the founding state would wait for a leader forever.
Status check_founding_state(const std::filesystem::path& config_path, const DaemonConfig& config) {
  const std::filesystem::path founding_state = config_path.parent_path() / kFoundingStateName;
  const auto has_files = [](const std::filesystem::path& directory) {
    std::error_code error;
    return !std::filesystem::is_empty(directory, error) && !error;
  };
  if (has_files(founding_state) && !has_files(config.state_directory)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "state_directory {1} holds no state, but {0} does; run `mv -T {0} {1}`",
                      founding_state.string(), config.state_directory.string());
  }
  return {};
}

Status apply_assignments(toml::table& table, const std::vector<std::string>& assignments) {
  for (const std::string& assignment : assignments) {
    Result<toml::table> parsed = parse_toml(assignment, fmt::format("option '{}'", assignment));
    QFENCE_RETURN_IF_ERROR(parsed);
    for (auto&& [key, node] : *parsed) {
      table.insert_or_assign(key, std::move(node));
    }
  }
  return {};
}

}  // namespace

Result<DaemonConfig> read_daemon_config(TomlReader reader) {
  constexpr std::uint32_t kNetworkControlDscp = 48;
  reader.require_key("listen");
  DaemonConfig config{
      .listen_addresses = reader.get_addresses("listen"),
      .api_listen_address = reader.get_address("api_listen"),
      .keys_directory = reader.get_path("keys_directory", "keys"),
      .state_directory = read_state_directory(reader),
      .event_log = reader.get_path("event_log"),
      .mark_directory = reader.get_path("watchdog_directory", "/run/qfenced"),
      .log_level = reader.get_choice("log_level", {"info", "debug", "warning", "error"}),
      .dscp = reader.get_integer("dscp", kNetworkControlDscp, 63),
      .uses_datagram_fallback = reader.get_boolean("datagram_fallback", true),
      .rack_relay_min_voter_count = reader.get_integer("rack_relay_min_voters", 0, UINT16_MAX)};
  if (config.listen_addresses.size() > kMaxLinkCount) {
    reader.reject_key("listen", fmt::format("must have at most {} addresses", kMaxLinkCount));
  }
  for (const char* key : {"keys_directory", "state_directory", "watchdog_directory"}) {
    if (reader.has_key(key)) {
      reader.require_key(key);
    }
  }
  const std::string hypervisor = reader.get_choice("hypervisor", {"libvirt", "simvm", "none"});
  HostRuntimeOptions runtime = read_runtime_options(reader);
  QFENCE_RETURN_IF_ERROR(reader.finish_reading());

  if (hypervisor != "none") {
    runtime.hypervisor =
        hypervisor == "simvm" ? HypervisorKind::kStandIn : HypervisorKind::kLibvirt;
    if (runtime.migration_address.empty()) {
      runtime.migration_address =
          format_ip_address(*parse_socket_address(config.listen_addresses.front()));
    }
    config.runtime = std::move(runtime);
  }
  return config;
}

std::filesystem::path get_default_state_directory(const std::filesystem::path& config_directory) {
  const std::filesystem::path path = config_directory / kFoundingStateName;
  const bool is_installed = path.lexically_normal().parent_path() ==
                            std::filesystem::path(kDefaultDaemonConfigPath).parent_path();
  return is_installed ? "/var/lib/qfence" : path;
}

Result<DaemonConfig> load_daemon_config(const std::filesystem::path& path,
                                        const std::vector<std::string>& overrides) {
  Result<toml::table> table = parse_toml_file(path);
  QFENCE_RETURN_IF_ERROR(table);
  QFENCE_RETURN_IF_ERROR(apply_assignments(*table, overrides));
  Result<DaemonConfig> config = read_daemon_config(TomlReader(*table, path));
  QFENCE_RETURN_IF_ERROR(config);
  QFENCE_RETURN_IF_ERROR(check_founding_state(path, *config));
  return config;
}

Result<std::string> format_daemon_config(const std::vector<std::string>& assignments) {
  toml::table table;
  QFENCE_RETURN_IF_ERROR(apply_assignments(table, assignments));
  QFENCE_RETURN_IF_ERROR(read_daemon_config(TomlReader(table, "qfenced.toml")));
  return format_toml(table);
}

std::string format_assignment(const std::string& key, const std::string& value) {
  return fmt::format("{} = {:?}", key, value);
}

std::string format_assignment(const std::string& key, const std::vector<std::string>& values) {
  return fmt::format("{} = [{:?}]", key, fmt::join(values, ", "));
}

}  // namespace qfence

#include "config/cluster_description.h"

#include <nlohmann/json.hpp>

#include "base/links.h"
#include "config/daemon_config.h"
#include "config/toml_reader.h"
#include "core/state/validation.h"
#include "formats/json/proto_json.h"

namespace qfence {
namespace {

// Converts key by key, so that an error has its line.
Status read_settings(const toml::table& table, const std::filesystem::path& path,
                     cluster_pb::Settings& settings) {
  for (const auto& [key, node] : table) {
    const Status status =
        convert_from_json({{key.str(), convert_toml_to_json(node)}}, settings).and_then([&] {
          return validate_settings(settings);
        });
    if (!status) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path.string(),
                        node.source().begin.line, status.error().message);
    }
  }
  return {};
}

std::vector<std::string> list_addresses(const cluster_pb::HostSpec& host) {
  std::vector<std::string> addresses(host.addresses().begin(), host.addresses().end());
  addresses.push_back(host.api_address());
  return addresses;
}

// used_values holds the names and addresses of the preceding hosts.
cluster_pb::HostSpec read_host(TomlReader& reader, std::set<std::string>& used_values) {
  cluster_pb::HostSpec host;
  reader.require_key("name");
  reader.require_key("addresses");
  host.set_name(reader.get_string("name"));
  host.set_rack(reader.get_string("rack"));
  for (const std::string& label : reader.get_strings("labels")) {
    host.add_labels(label);
  }
  host.set_is_witness(reader.get_boolean("witness", false));
  for (const std::string& address : reader.get_addresses("addresses")) {
    host.add_addresses(address);
  }
  host.set_api_address(reader.get_address("api_address"));
  host.set_memory_mib(reader.get_integer("memory_mib", 0, kMaxMemoryMib));
  host.set_vcpus(reader.get_integer("vcpus", 0, kMaxVcpus));
  reader.check_status("name", validate_host_spec(host));
  reader.check_status("addresses", validate_host_addresses(host));
  if (!used_values.insert(host.name()).second) {
    reader.reject_key("name", fmt::format("\"{}\" is used twice", host.name()));
  }
  for (const std::string& address : list_addresses(host)) {
    if (!used_values.insert(address).second) {
      reader.reject_key(address == host.api_address() ? "api_address" : "addresses",
                        fmt::format("repeats {}", address));
    }
  }
  return host;
}

cluster_pb::RackSettings read_rack(TomlReader& reader, const cluster_pb::Founding& founding) {
  cluster_pb::RackSettings rack;
  reader.require_key("name");
  reader.require_key("failover_delay_ms");
  rack.set_name(reader.get_string("name"));
  rack.set_failover_delay_ms(reader.get_integer("failover_delay_ms", 0, UINT32_MAX));
  if (std::ranges::count(founding.hosts(), rack.name(), &cluster_pb::HostSpec::rack) == 0) {
    reader.reject_key("name", fmt::format("\"{}\" is the rack of no host", rack.name()));
  }
  if (std::ranges::count(founding.racks(), rack.name(), &cluster_pb::RackSettings::name) != 0) {
    reader.reject_key("name", fmt::format("\"{}\" is used twice", rack.name()));
  }
  reader.check_status("failover_delay_ms", validate_rack_settings(rack));
  return rack;
}

// Validates a partial daemon configuration where it stands, because a copy has no line numbers.
Status validate_daemon_table(toml::table* table, const std::filesystem::path& path) {
  if (table == nullptr) {
    return {};
  }
  const bool has_added_listen = table->insert("listen", toml::array{"127.0.0.1:1"}).second;
  const bool has_added_api_listen = table->insert("api_listen", "127.0.0.1:2").second;
  QFENCE_RETURN_IF_ERROR(read_daemon_config(TomlReader(*table, path)));
  if (has_added_listen) {
    table->erase("listen");
  }
  if (has_added_api_listen) {
    table->erase("api_listen");
  }
  return {};
}

std::string merge_daemon_config(toml::table config, const toml::table& defaults,
                                const cluster_pb::HostSpec& host) {
  config.is_inline(false);
  config.insert(defaults.begin(), defaults.end());
  toml::array listen;
  listen.insert(listen.end(), host.addresses().begin(), host.addresses().end());
  config.insert("listen", std::move(listen));
  config.insert("api_listen", host.api_address());
  if (host.is_witness()) {
    config.insert_or_assign("hypervisor", "none");
  }
  return format_toml(config);
}

}  // namespace

Status validate_host_addresses(const cluster_pb::HostSpec& host) {
  if (host.addresses().empty() || std::cmp_greater(host.addresses_size(), kMaxLinkCount)) {
    return make_error(ErrorCode::kInvalidArgument, "host {} has {} addresses; expected 1 to {}",
                      host.name(), host.addresses_size(), kMaxLinkCount);
  }
  for (const std::string& text : list_addresses(host)) {
    const std::optional<SocketAddress> address = parse_socket_address(text);
    if (!address || address->get_port() == 0 || format_ip_address(*address) == "0.0.0.0" ||
        format_ip_address(*address) == "::") {
      return make_error(ErrorCode::kInvalidArgument,
                        "host {}: \"{}\" is not an IP:PORT that other hosts can connect to",
                        host.name(), text);
    }
  }
  return {};
}

Result<ClusterDescription> load_cluster_description(const std::filesystem::path& path) {
  Result<toml::table> table = parse_toml_file(path);
  QFENCE_RETURN_IF_ERROR(table);
  ClusterDescription description;
  cluster_pb::Founding& founding = description.founding;

  TomlReader reader(*table, path);
  reader.require_key("name");
  reader.require_key("hosts");
  founding.set_cluster_name(reader.get_string("name"));
  reader.check_status("name", validate_name("cluster name", founding.cluster_name()));
  const toml::table& settings = reader.get_table("settings");
  const toml::table& daemon_defaults = reader.get_table("daemon");
  const std::vector<const toml::table*> host_tables = reader.get_tables("hosts");
  const std::vector<const toml::table*> rack_tables = reader.get_tables("racks");
  if (host_tables.size() > kMaxHostCount) {
    reader.reject_key(
        "hosts", fmt::format("has {} entries; the limit is {}", host_tables.size(), kMaxHostCount));
  }
  QFENCE_RETURN_IF_ERROR(reader.finish_reading());
  QFENCE_RETURN_IF_ERROR(read_settings(settings, path, *founding.mutable_settings()));
  QFENCE_RETURN_IF_ERROR(validate_daemon_table((*table)["daemon"].as_table(), path));

  std::set<std::string> used_values;
  for (std::size_t index = 0; index < host_tables.size(); ++index) {
    TomlReader host_reader(*host_tables[index], path);
    const cluster_pb::HostSpec& host = *founding.add_hosts() = read_host(host_reader, used_values);
    const toml::table& daemon = host_reader.get_table("daemon");
    QFENCE_RETURN_IF_ERROR(host_reader.finish_reading());
    QFENCE_RETURN_IF_ERROR(
        validate_daemon_table((*table)["hosts"][index]["daemon"].as_table(), path));
    description.daemon_configs.push_back(merge_daemon_config(daemon, daemon_defaults, host));
  }
  for (const toml::table* rack_table : rack_tables) {
    TomlReader rack_reader(*rack_table, path);
    cluster_pb::RackSettings rack = read_rack(rack_reader, founding);
    QFENCE_RETURN_IF_ERROR(rack_reader.finish_reading());
    *founding.add_racks() = std::move(rack);
  }
  return description;
}

}  // namespace qfence

#include "network/control_protocol.h"

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "base/os/clock.h"

namespace qfence::labnet {
namespace {

using Json = nlohmann::json;

// The JSON library reports a missing key or a wrong type by an exception, so this file's own checks
// do the same. The public functions convert both into an Error.
template <typename... Arguments>
void require_input(bool condition, fmt::format_string<Arguments...> format, Arguments&&... values) {
  if (!condition) {
    throw std::invalid_argument(fmt::format(format, std::forward<Arguments>(values)...));
  }
}

double get_number(const Json& object, const char* key, double minimum, double maximum) {
  const double value = object.value(key, 0.0);
  require_input(value >= minimum && value <= maximum, "{}={} must be from {} to {}", key, value,
                minimum, maximum);
  return value;
}

Duration get_duration(const Json& object, const char* key, double minimum_ms = 0) {
  return std::chrono::microseconds(std::llround(1000 * get_number(object, key, minimum_ms, 1e9)));
}

const Json& get_list(const Json& object, const char* key) {
  static const Json kEmptyList = Json::array();
  const Json& list = object.contains(key) ? object.at(key) : kEmptyList;
  require_input(list.is_array(), "{} must be a list", key);
  return list;
}

SocketAddress get_loopback_address(const Json& object, const char* key) {
  const auto text = object.at(key).get<std::string>();
  const std::optional<SocketAddress> address = parse_socket_address(text);
  require_input(address && text.starts_with("127."), "{} '{}' must be IP:PORT in 127.0.0.0/8", key,
                text);
  return *address;
}

void add_host(Topology& topology, const Json& host) {
  const auto name = host.at("name").get<std::string>();
  Link link{.host_index = topology.host_indexes.size()};
  require_input(topology.host_indexes.emplace(name, link.host_index).second,
                "host name '{}' is repeated", name);
  const auto add_route = [&](const Json& route, bool is_storage) {
    topology.routes.push_back({get_loopback_address(route, "proxy"),
                               get_loopback_address(route, "target"), link, is_storage});
  };
  for (const Json& route : get_list(host, "storage")) {
    add_route(route, true);
  }
  for (const Json& route : get_list(host, "links")) {
    require_input(link.link_index < kMaxLinkCount, "host {} has more than {} links", name,
                  kMaxLinkCount);
    if (route.contains("proxy")) {
      add_route(route, false);
    }
    const in_addr_t source_ip = get_loopback_address(route, "target").ipv4.sin_addr.s_addr;
    require_input(topology.links_by_source_ip.emplace(source_ip, link).second,
                  "host {}: another link has the same target IP address", name);
    ++link.link_index;
  }
}

HostSet get_hosts(const Json& command, const char* key, const Topology& topology) {
  HostSet hosts(topology.host_indexes.size());
  for (const std::string& name : command.at(key).get<std::vector<std::string>>()) {
    require_input(topology.host_indexes.contains(name), "{}: unknown host '{}'", key, name);
    hosts[topology.host_indexes.at(name)] = true;
  }
  return hosts;
}

std::bitset<kMaxLinkCount> get_links(const Json& command) {
  std::bitset<kMaxLinkCount> links;
  for (const Json& link_index : get_list(command, "links")) {
    require_input(link_index.is_number_unsigned() && link_index < kMaxLinkCount,
                  "links: each index must be from 0 to {}", kMaxLinkCount - 1);
    links.set(link_index.get<std::size_t>());
  }
  return command.contains("links") ? links : ~links;
}

Saturation parse_saturation(const Json& command, std::size_t host_count) {
  const std::string direction = command.value("direction", "out");
  require_input(direction == "out" || direction == "in" || direction == "both",
                "direction '{}' must be out, in or both", direction);
  const auto make_queues = [&](bool is_saturated) {
    return is_saturated
               ? std::make_shared<std::vector<Saturation::Queue>>(host_count * kMaxLinkCount)
               : nullptr;
  };
  return {.link_mbit_s = get_number(command, "link_mbit_s", 0.001, 1e9),
          .buffer = get_duration(command, "buffer_ms", 0.001),
          .egress_queues = make_queues(direction != "in"),
          .ingress_queues = make_queues(direction != "out")};
}

Fault::Effect parse_effect(const std::string& name, const Json& command, const Topology& topology) {
  const std::size_t host_count = topology.host_indexes.size();
  if (name == "partition") {
    return Partition{.peers = command.contains("peers") ? get_hosts(command, "peers", topology)
                                                        : HostSet(host_count, true),
                     .is_one_way = command.value("one_way", false),
                     .cuts_storage = command.value("storage", false)};
  }
  if (name == "degrade") {
    return Degradation{
        .delay = get_duration(command, "delay_ms"),
        .jitter = get_duration(command, "jitter_ms"),
        .loss_probability = get_number(command, "loss_percent", 0, 100) / 100,
        .release_time = command.value("hold", false)
                            ? read_monotonic_time() + get_duration(command, "delay_ms")
                            : MonotonicTime::max()};
  }
  if (name == "saturate") {
    return parse_saturation(command, host_count);
  }
  if (name == "blackout") {
    return Blackout{};
  }
  require_input(name == "hold_writes", "unknown command '{}'", name);
  return WriteHold{};
}

std::int64_t get_integer(const Json& object, const char* key) {
  require_input(object.at(key).is_number_integer(), "{} must be an integer", key);
  return object.at(key).get<std::int64_t>();
}

}  // namespace

Result<Topology> parse_topology(std::string_view text) try {
  const Json document = Json::parse(text);
  require_input(get_integer(document, "version") == 1, "version must be 1");
  Topology topology{
      .seed = static_cast<std::uint64_t>(get_integer(document, "seed")),
      .thread_count = static_cast<std::size_t>(get_number(document, "thread_count", 1, 256))};
  for (const Json& host : get_list(document, "hosts")) {
    add_host(topology, host);
  }
  return topology;
} catch (const std::exception& error) {
  return make_error(ErrorCode::kInvalidArgument, "invalid topology: {}", error.what());
}

Result<std::optional<Conditions>> apply_command(std::string_view line, const Topology& topology,
                                                Conditions conditions) try {
  const Json command = Json::parse(line);
  const auto name = command.at("command").get<std::string>();
  if (name == "get_statistics") {
    return std::nullopt;
  }
  conditions.exited_connections.clear();
  if (name == "report_exits") {
    command.at("connections").get_to(conditions.exited_connections);
  } else if (name == "heal") {
    conditions.faults.clear();
  } else if (name == "end") {
    conditions.faults.erase(get_integer(command, "id"));
  } else if (name == "power_off" || name == "power_on") {
    const HostSet hosts = get_hosts(command, "hosts", topology);
    for (std::size_t index = 0; index < hosts.size(); ++index) {
      if (hosts[index]) {
        conditions.powered_off_hosts[index] = name == "power_off";
      }
    }
  } else {
    Fault::Effect effect = parse_effect(name, command, topology);
    const std::int64_t id = get_integer(command, "id");
    require_input(!conditions.faults.contains(id), "id={} belongs to an active fault", id);
    conditions.faults[id] = {get_hosts(command, "hosts", topology), get_links(command),
                             std::move(effect),
                             name == "degrade" && command.value("includes_storage", false)};
  }
  return conditions;
} catch (const std::exception& error) {
  return make_error(ErrorCode::kInvalidArgument, "invalid command: {}", error.what());
}

std::string format_reply(const Status& status) {
  Json reply{{"ok", status.has_value()}};
  if (!status) {
    reply["error"] = status.error().message;
  }
  return reply.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string format_statistics(const Statistics& statistics) {
  return Json{{"ok", true},
              {"forwarded_datagrams", statistics.forwarded_datagrams},
              {"dropped_datagrams", statistics.dropped_datagrams},
              {"datagram_bytes", statistics.datagram_bytes},
              {"stream_bytes", statistics.stream_bytes},
              {"accepted_connections", statistics.accepted_connections}}
      .dump();
}

}  // namespace qfence::labnet

#include "cli/status_screen.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "cli/failover_text.h"
#include "cli/forecast_text.h"
#include "cli/text_format.h"

namespace qfence::cli {
namespace {

using Lines = std::vector<std::string>;

constexpr std::size_t kMaxRackCount = 8;
constexpr std::size_t kMaxDetailCount = 3;

void truncate_lines(Lines& lines, std::size_t total_count, std::string_view command) {
  if (total_count > kMaxDetailCount) {
    lines.resize(kMaxDetailCount - 1);
    lines.push_back(
        fmt::format("and {} more; see `qfence {}`", total_count - lines.size(), command));
  }
}

// Returns "3 running" for each count other than zero and the total.
Lines list_counts(const Json& counts) {
  Lines parts;
  for (const auto& item : counts.items()) {
    if (item.key() != "total" && item.value() != 0) {
      std::ranges::replace(parts.emplace_back(format_value(item.value()) + " " + item.key()), '_',
                           ' ');
    }
  }
  return parts;
}

std::string format_counts(const Json& counts) {
  const Lines parts = list_counts(counts);
  return fmt::format("{}{}{}", format_value(counts.at("total")), parts.empty() ? "" : ": ",
                     fmt::join(parts, ", "));
}

// The states sum to the total. A host in any state may also have conditions, such as silent.
std::string format_host_counts(Json counts) {
  Json state_counts;
  for (const char* key : {"total", "online", "new", "revoked", "fenced"}) {
    state_counts[key] = counts.value(key, 0);
    counts.erase(key);
  }
  const Lines conditions = list_counts(counts);
  return format_counts(state_counts) +
         (conditions.empty() ? ""
                             : fmt::format(" (of all these, {})", fmt::join(conditions, ", ")));
}

std::string format_banners(const Json& status) {
  std::string text;
  if (status.at("stale")) {
    text += fmt::format("*** POSSIBLY STALE: no quorum has confirmed this view of host {} ***\n",
                        format_value(status.at("host")));
  }
  const bool is_disarmed = status.at("arming").at("disarmed");
  if (is_disarmed) {
    text += "*** DISARMED: no self-fencing and no recovery until `qfence cluster arm` ***\n";
  }
  if (const Lines hosts = status.at("arming").at("unconfirmed_hosts"); !hosts.empty()) {
    text += fmt::format("*** {} NOT CONFIRMED by {} ***\n", is_disarmed ? "DISARM" : "ARM",
                        format_names(hosts));
  }
  return text;
}

Lines describe_quorum(const Json& quorum) {
  const auto get_field = [&](const char* key) { return format_value(quorum.at(key)); };
  Lines lines = {
      fmt::format("{}: reaches {} of {} voters, needs {}; {}, term {}",
                  quorum.at("has_quorum") ? "OK" : "NO QUORUM", get_field("reached"),
                  get_field("voter_count"), get_field("needed"),
                  quorum.at("leader").is_null() ? "no leader" : "leader " + get_field("leader"),
                  get_field("term"))};
  if (!quorum.at("cold_start").is_null()) {
    lines.push_back(get_field("cold_start"));
  } else if (quorum.at("recovering")) {
    lines.emplace_back("this host is catching up after a restart");
  }
  return lines;
}

Lines summarize_failover(Json failover) {
  constexpr std::size_t kMaxNameCount = 2;
  for (const char* key : {"long_lease_hosts", "uncovered_vms"}) {
    for (Json& group : failover.at(key)) {
      auto& names = group.at("names").get_ref<Json::array_t&>();
      names.resize(std::min(names.size(), kMaxNameCount));
    }
  }
  Lines lines = describe_failover(failover, false);
  truncate_lines(lines, lines.size(), "cluster failover");
  return lines;
}

// One line for each rack and state.
Lines describe_fences(const Json& fences) {
  struct Group {
    Lines hosts;
    std::size_t vm_count = 0;
    Json fence_in_ms;  // The latest; null sorts before every number.
  };
  std::map<std::pair<std::string, std::string>, Group> groups;
  for (const Json& fence : fences) {
    Group& group = groups[{format_value(fence.at("rack")), format_value(fence.at("state"))}];
    group.hosts.push_back(format_value(fence.at("host")));
    group.vm_count += fence.at("vm_count").get<std::size_t>();
    group.fence_in_ms = std::max(group.fence_in_ms, fence.at("fence_in_ms"));
  }
  Lines lines;
  for (const auto& [key, group] : groups) {
    const auto& [rack, state] = key;
    lines.push_back(fmt::format(
        "{} {} with {}: {}",
        group.hosts.size() == 1 ? group.hosts[0]
                                : fmt::format("{} hosts of {}", group.hosts.size(), rack),
        state, format_count(group.vm_count, "VM"),
        group.fence_in_ms.is_null() ? "no fence is scheduled"
                                    : "fence in " + format_duration(group.fence_in_ms)));
  }
  truncate_lines(lines, lines.size(), "host list");
  return lines;
}

Lines describe_recovery(const Json& recovery) {
  constexpr std::size_t kBarWidth = 10;
  std::size_t total_count = recovery.at("recovered");
  const std::size_t recovered_count = total_count;
  std::string remainder;
  for (const auto& [key, label] : {std::pair{"waiting", "wait for a fence"},
                                   {"starting", "starting"},
                                   {"booting", "booting"},
                                   {"not_ready", "not ready"},
                                   {"queued", "queued"},
                                   {"stopped", "need an operator"}}) {
    if (const std::size_t count = recovery.value(key, 0U); count > 0) {
      total_count += count;
      remainder += fmt::format(", {} {}", count, label);
    }
  }
  if (total_count == 0) {
    return {};
  }
  return {fmt::format("[{:.<{}}] {} of {} recovered{}",
                      std::string(kBarWidth * recovered_count / total_count, '#'), kBarWidth,
                      recovered_count, format_count(total_count, "VM"), remainder)};
}

// The queue has its own section.
Lines describe_down_vms(const Json& down_vms) {
  Lines lines;
  for (const Json& vm : down_vms) {
    if (vm.at("state") != "queued") {
      lines.push_back(fmt::format("{} for {}: {}", format_value(vm.at("vm")),
                                  format_duration(vm.at("downtime_ms")),
                                  format_value(vm.at("reason"))));
    }
  }
  return lines;
}

Lines describe_queue(const Json& status) {
  Lines lines;
  for (const Json& vm : status.at("queue")) {
    lines.push_back(fmt::format("{}. {} (priority {}, {}): {}", lines.size() + 1,
                                format_value(vm.at("name")), format_value(vm.at("priority")),
                                format_duration(vm.at("waiting_ms")),
                                format_value(vm.at("reason"))));
  }
  truncate_lines(lines, status.at("vm_counts").at("queued"), "vm list --state queued");
  return lines.empty() ? Lines{"empty"} : lines;
}

std::string describe_headroom(const Json& headroom, const char* domain) {
  if (headroom.is_null()) {
    return fmt::format("loss of one {}: not yet computed", domain);
  }
  const Json& shortfalls = headroom.at(domain).at("shortfalls");
  if (shortfalls.empty()) {
    return fmt::format("loss of any one {} is survivable", domain);
  }
  const Json& worst = shortfalls.front();
  return fmt::format(
      "loss of {} {}{} is NOT survivable: {}", domain, format_value(worst.at("name")),
      shortfalls.size() > 1 ? fmt::format(" (or {})", format_count(shortfalls.size() - 1, "other"))
                            : "",
      worst.at("loses_quorum")
          ? "no quorum would remain"
          : fmt::format(
                "no {} for {} ({}, {})",
                worst.value("blocking_rules", Json()).empty() ? "capacity" : "permitted host",
                format_count(worst.at("vm_count"), "VM"), format_memory(worst.at("memory_mib")),
                format_count(worst.at("vcpus"), "vCPU")));
}

Column make_load_column(std::string title, const std::string& key,
                        std::string (*format_amount)(const Json&)) {
  return {std::move(title), [=](const Json& rack) {
            const double capacity = rack.at(key);
            const double used = rack.at("used_" + key);
            return capacity == 0 ? "-"
                                 : fmt::format("{:.0f}% of {}", 100 * used / capacity,
                                               format_amount(rack.at(key)));
          }};
}

bool is_degraded(const Json& rack) {
  return rack.at("online_count") != rack.at("host_count") || rack.at("silent_count") != 0;
}

std::string format_racks(Json::array_t racks) {
  std::string footer;
  if (racks.size() > kMaxRackCount) {
    std::stable_partition(racks.begin(), racks.end(), is_degraded);
    footer = fmt::format("and {} more, {} of them degraded; see `qfence host list`\n",
                         racks.size() - kMaxRackCount,
                         std::count_if(racks.begin() + kMaxRackCount, racks.end(), is_degraded));
    racks.resize(kMaxRackCount);
  }
  return format_table(racks, {{"RACK", "name"},
                              {"HOSTS", "host_count"},
                              {"ONLINE", "online_count"},
                              {"SILENT", "silent_count"},
                              {"VMS", "vm_count"},
                              make_load_column("MEMORY", "memory_mib", format_memory),
                              make_load_column("VCPUS", "vcpus", format_value),
                              {"LEASE SLACK", "min_lease_slack_ms", format_duration}}) +
         footer;
}

}  // namespace

std::string format_status(const Json& status) {
  std::vector<Row> rows;
  const auto add_section = [&rows](const char* label, const Lines& lines) {
    for (const std::string& line : lines) {
      rows.push_back({std::exchange(label, ""), line});
    }
  };
  add_section(
      "Cluster",
      {fmt::format("{}, revision {}, lease {}; answered by {}",
                   format_value(status.at("cluster_name")), format_value(status.at("revision")),
                   format_duration(status.at("lease_ms")), format_value(status.at("host")))});
  add_section("Quorum", describe_quorum(status.at("quorum")));
  if (const Json blackout_ms = status.value("tolerated_blackout_ms", Json());
      !blackout_ms.is_null()) {
    const Json network_ms = status.value("tolerated_network_blackout_ms", blackout_ms);
    add_section(
        "Blackout",
        {fmt::format("VMs run through {}{}; a longer one {} them", format_duration(blackout_ms),
                     network_ms == blackout_ms
                         ? ""
                         : fmt::format(", or {} with storage", format_duration(network_ms)),
                     status.at("on_lease_loss") == "pause" ? "pauses" : "kills")});
  }
  if (const Json probation = status.value("probation", Json()); !probation.is_null()) {
    add_section("Failback",
                {fmt::format("{} on probation after a fault; the last is eligible for moves in {}",
                             format_count(probation.at("host_count").get<std::size_t>(), "host"),
                             format_duration(probation.at("remaining_ms")))});
  }
  if (status.contains("failover") && !status.at("arming").at("disarmed")) {
    add_section("Failover", summarize_failover(status.at("failover")));
  }
  add_section("Hosts", {format_host_counts(status.at("host_counts"))});
  add_section("VMs", {format_counts(status.at("vm_counts"))});
  if (const Json datastores = status.value("datastores", Json::array()); !datastores.empty()) {
    Lines lines;
    for (const Json& datastore : datastores) {
      lines.push_back(
          fmt::format("{}: {}, available on {}", format_value(datastore.at("name")),
                      format_count(datastore.at("vm_count"), "VM"),
                      format_count(datastore.at("host_counts").at("available"), "host")));
    }
    truncate_lines(lines, lines.size(), "datastore list");
    add_section("Storage", lines);
  }
  add_section("Fencing", describe_fences(status.at("fences")));
  // A minority cannot know whether the hosts that are silent to it have failed.
  if (status.at("quorum").at("has_quorum")) {
    add_section("Recovery", describe_recovery(status.at("recovery")));
    add_section("Down", describe_down_vms(status.value("down_vms", Json::array())));
    add_section("Headroom", {describe_headroom(status.at("headroom"), "host"),
                             describe_headroom(status.at("headroom"), "rack")});
    add_section("Forecast", summarize_fleet_forecast(status.value("forecast", Json())));
  }
  add_section("Queue", describe_queue(status));
  Lines warnings;
  std::ranges::transform(status.at("warnings"), std::back_inserter(warnings), format_value);
  truncate_lines(warnings, warnings.size(), "status --json");
  add_section("Warnings", warnings);
  return format_banners(status) + format_rows(rows) + "\n" + format_racks(status.at("racks"));
}

}  // namespace qfence::cli

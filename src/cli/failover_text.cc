#include "cli/failover_text.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cli/setup/failover_checks.h"
#include "cli/text_format.h"

namespace qfence::cli {

std::string format_host_failover(const Json& failover) {
  if (failover.is_null() || failover.at("failover_ms").is_null()) {
    return "-";
  }
  const std::string time = format_duration(failover.at("failover_ms"));
  if (const Json& cause = failover.at("long_lease"); !cause.is_null()) {
    std::string name = format_value(cause.at("cause"));
    std::ranges::replace(name, '_', ' ');
    return failover.at("failover_delay_ms") == 0 ? time : fmt::format("{} ({})", time, name);
  }
  const std::size_t count = failover.at("uncovered_vm_count");
  return count == 0 ? time : fmt::format("{} ({} uncovered)", time, format_count(count, "VM"));
}

std::string describe_host_failover(const Json& failover) {
  std::string text = fmt::format("{} on the {} lease", format_duration(failover.at("failover_ms")),
                                 format_value(failover.at("lease")));
  if (const Json& cause = failover.at("long_lease"); !cause.is_null()) {
    text = fmt::format("{}, because {}{}", failover.at("failover_ms").is_null() ? "none" : text,
                       describe_long_lease_cause(cause), format_resolution(cause));
  } else if (const std::size_t count = failover.at("uncovered_vm_count"); count > 0) {
    text += fmt::format("; {} would wait for the long one, see `qfence cluster failover`",
                        format_count(count, "VM"));
  }
  if (const Json& hold = failover.at("hold"); !hold.is_null()) {
    text += "; its hold ends in " + format_duration(hold.at("remaining_ms"));
  }
  return text;
}

std::vector<std::string> describe_failover(const Json& failover, bool includes_resolutions) {
  const std::string long_time = format_duration(failover.at("long_failover_ms"));
  const std::size_t short_count = failover.at("short_lease_host_count");
  const std::size_t vm_count = failover.at("long_lease_vm_count");
  std::vector<std::string> lines;
  if (short_count == 0) {
    lines.push_back(long_time + " after a host falls silent");
  } else {
    lines.push_back(fmt::format(
        "{} after a host falls silent, on {}{}", format_duration(failover.at("short_failover_ms")),
        format_count(short_count, "host"),
        vm_count == 0 ? "" : fmt::format("; {} for {}", long_time, format_count(vm_count, "VM"))));
  }
  for (const char* key : {"long_lease_hosts", "uncovered_vms"}) {
    for (const Json& group : failover.at(key)) {
      lines.push_back(fmt::format("{}: {}{}", format_group_names(group),
                                  describe_long_lease_cause(group),
                                  includes_resolutions ? format_resolution(group) : ""));
    }
  }
  return lines;
}

}  // namespace qfence::cli

#include "cli/setup/failover_checks.h"

#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/text.h"
#include "core/state/validation.h"

namespace qfence {
namespace {

// With kRecommendedFailoverDelayMs and the default watchdog device.
constexpr std::int64_t kRecommendedFailoverMs = 12'000;
constexpr std::int64_t kRecommendedPauseMs = 5000;

std::string describe_gain(const Json& status) {
  const Json& failover = status.at("failover");
  if (failover.at("eligible_vm_count") == 0 ||
      failover.at("long_failover_ms") <= kRecommendedFailoverMs) {
    return {};
  }
  return fmt::format(
      "; `qfence cluster set failover_delay_ms={}{}` would make that about {} ms for up to {} VMs, "
      "and pause VMs after {} ms without both the cluster network and their storage",
      kRecommendedFailoverDelayMs,
      status.at("on_lease_loss") == "pause" ? "" : " on_lease_loss=pause", kRecommendedFailoverMs,
      failover.at("eligible_vm_count").dump(), kRecommendedPauseMs);
}

}  // namespace

std::string describe_long_lease_cause(const Json& cause) {
  const Json& detail = cause.at("detail");
  return sanitize_text(cause.at("reason").get<std::string>()) +
         (detail.is_null() ? "" : " (" + sanitize_text(detail.get<std::string>()) + ")");
}

std::string format_resolution(const Json& cause) {
  const Json& resolution = cause.at("resolution");
  return resolution.is_null() ? "" : "; " + sanitize_text(resolution.get<std::string>());
}

std::string format_group_names(const Json& group) {
  const std::vector<std::string> names = group.at("names");
  const std::size_t omitted_count = group.at("count").get<std::size_t>() - names.size();
  return fmt::format("{}{}", fmt::join(names, ", "),
                     omitted_count == 0 ? "" : fmt::format(" and {} more", omitted_count));
}

std::vector<HostCheck> check_failover(const Json& status) {
  std::vector<HostCheck> checks;
  // A daemon of 0.6.0 does not report it.
  const Json failover = status.value("failover", Json());
  if (failover.is_null()) {
    return checks;
  }
  if (failover.at("short_lease_host_count") != 0) {
    checks.push_back({"failover", true,
                      fmt::format("{} hosts are on the short lease, and fail over within {} ms",
                                  failover.at("short_lease_host_count").dump(),
                                  failover.at("short_failover_ms").dump())});
  }
  for (const auto& [key, noun] :
       {std::pair{"long_lease_hosts", "hosts"}, {"uncovered_vms", "VMs"}}) {
    for (const Json& group : failover.at(key)) {
      const std::string finding =
          fmt::format("{} that fail over after {} ms, because {}: {}", noun,
                      failover.at("long_failover_ms").dump(), describe_long_lease_cause(group),
                      format_group_names(group));
      if (group.at("is_fault")) {
        checks.push_back({"failover", false, finding, group.at("resolution")});
      } else if (group.at("cause") == "no_failover_delay") {
        checks.push_back(
            {"failover", true,
             finding + (failover.at("failover_delay_ms") == 0 ? describe_gain(status) : "")});
      } else if (group.at("cause") != "disarmed") {  // Such a host does not fail over at all.
        checks.push_back({"failover", true, finding + format_resolution(group)});
      }
    }
  }
  return checks;
}

}  // namespace qfence

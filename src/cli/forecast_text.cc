#include "cli/forecast_text.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/text_format.h"

namespace qfence::cli {
namespace {

// Unlike format_duration(), it does not round to minutes, which would hide a missed objective.
std::string format_exact_time(const Json& milliseconds) {
  return fmt::format("{:.1f} s", milliseconds.get<double>() / 1000);
}

std::string describe_objective(const Json& forecast, const Json& objective_ms) {
  if (forecast.at("verdict") == "unknown") {
    return fmt::format("the objective of {} is not confirmed for {}",
                       format_exact_time(objective_ms),
                       format_count(forecast.at("unconfirmed_vm_count"), "VM"));
  }
  const Json& late_vm_count = forecast.at("late_vm_count");
  return fmt::format("{} would miss the objective of {}",
                     late_vm_count == 0 ? "no VM" : format_count(late_vm_count, "VM"),
                     format_exact_time(objective_ms));
}

std::vector<std::string> list_forecast_gaps(const Json& forecast) {
  std::vector<std::string> lines;
  if (const std::size_t count = forecast.at("unmeasured_vm_count"); count > 0) {
    lines.push_back(fmt::format("unmeasured: {} without a timed boot", format_count(count, "VM")));
  }
  if (const std::size_t count = forecast.at("unchecked_vm_count"); count > 0) {
    lines.push_back(fmt::format("unchecked: {} without a ready_check, counted until running",
                                format_count(count, "VM")));
  }
  if (const std::size_t count = forecast.at("unmeasured_storage_vm_count"); count > 0) {
    lines.push_back(
        fmt::format("unmeasured storage: the boots of {} take longer if they saturate it",
                    format_count(count, "VM")));
  }
  return lines;
}

}  // namespace

std::vector<std::string> summarize_fleet_forecast(const Json& forecast) {
  if (forecast.is_null()) {
    return {};
  }
  std::vector<std::string> lines;
  for (const char* name : {"host", "rack"}) {
    const Json& domain = forecast.at(name);
    if (const Json& slowest = domain.at("slowest_vm"); !slowest.is_null()) {
      lines.push_back(fmt::format("loss of one {}: ready after {}; {}", name,
                                  format_exact_time(slowest.at("predicted_ready_ms")),
                                  describe_objective(domain, forecast.at("objective_ms"))));
    }
  }
  std::ranges::move(list_forecast_gaps(forecast), std::back_inserter(lines));
  return lines;
}

std::string format_predicted_readiness(const Json& placement) {
  if (!placement.contains("predicted_ready_ms")) {
    return "-";
  }
  const Json& basis = placement.at("basis");
  return format_exact_time(placement.at("predicted_ready_ms")) +
         (basis == "measured" ? "" : " " + format_value(basis)) +
         (placement.contains("late_reason") ? " LATE" : "");
}

std::string format_plan_forecast(const Json& forecast) {
  if (forecast.is_null()) {
    return {};
  }
  std::string text = fmt::format(
      "Critical path:\n{}\nThe last restarted VM would be ready after {}; {}.\n",
      format_table(forecast.at("critical_path"), {{"VM", "vm"},
                                                  {"PHASE", "phase"},
                                                  {"TAKES", "duration_ms", format_exact_time},
                                                  {"UNTIL", "end_ms", format_exact_time}}),
      format_exact_time(forecast.at("predicted_ready_ms")),
      describe_objective(forecast, forecast.at("objective_ms")));
  for (const std::string& line : list_forecast_gaps(forecast)) {
    text += fmt::format("  {}\n", line);
  }
  return text;
}

}  // namespace qfence::cli

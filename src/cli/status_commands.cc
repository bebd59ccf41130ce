#include <unistd.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "cli/command_table.h"
#include "cli/forecast_text.h"
#include "cli/requests.h"
#include "cli/status_screen.h"
#include "cli/text_format.h"

namespace qfence::cli {
namespace {

Status watch_status(Invocation& invocation) {
  constexpr const char* kClearScreen = "\x1b[H\x1b[2J";
  const std::string separator = ::isatty(STDOUT_FILENO) != 0 ? kClearScreen : "\n";
  while (true) {
    const Result<Json> status = fetch_freshest_status(invocation);
    if (status) {
      print_text(invocation.prints_json() ? dump_json(*status) + "\n"
                                          : separator + format_status(*status));
    } else if (is_transient_error(status.error())) {
      print_notice(status.error().message);
    } else {
      return tl::unexpected(status.error());
    }
    std::this_thread::sleep_for(1s);
  }
}

Status show_status(Invocation& invocation) {
  if (invocation.has_argument("--watch")) {
    return watch_status(invocation);
  }
  const Result<Json> status = fetch_freshest_status(invocation);
  QFENCE_RETURN_IF_ERROR(status);
  invocation.print_result(*status, format_status(*status));
  return {};
}

// The verdict comes last, where it stays visible below a long table.
std::string format_plan(const Json& plan) {
  std::vector<Row> rows = {{"VM", "PRIORITY", "FROM", "FAILOVER", "READY", "TO"}};
  for (const std::string outcome : {"placements", "queued", "stopped"}) {
    for (const Json& entry : plan.at(outcome)) {
      rows.push_back({format_value(entry.at("vm")), format_value(entry.at("priority")),
                      format_value(entry.at("from")),
                      format_duration(entry.value("failover_ms", Json())),
                      format_predicted_readiness(entry),
                      entry.contains("to") ? format_value(entry.at("to"))
                                           : outcome + ": " + format_value(entry.at("reason"))});
    }
  }
  const char* const quorum_verdict =
      plan.at("quorum_survives") ? "a quorum remains.\n"
                                 : "NO QUORUM remains, so every VM stops. Given a quorum:\n";
  return fmt::format(
      "{}\n{}After the loss of {}, {}{} would restart, {} would be queued, {} would stay "
      "stopped.\n",
      format_rows(rows), format_plan_forecast(plan.value("forecast", Json())),
      format_count(plan.at("failed_hosts").size(), "host"), quorum_verdict,
      format_count(plan.at("placements").size(), "VM"), plan.at("queued").size(),
      plan.at("stopped").size());
}

Status show_plan(Invocation& invocation) {
  const Result<Json> plan =
      invocation.fetch_json({.method = "POST",
                             .target = "/v1/plan",
                             .body = dump_json({{"fail", invocation.get_list("--fail")}}),
                             .is_read_only = true});
  QFENCE_RETURN_IF_ERROR(plan);
  invocation.print_result(*plan, format_plan(*plan));
  return {};
}

}  // namespace

std::vector<Command> get_status_commands() {
  return {{"",
           "status",
           "Show quorum, racks, fences, recovery, the queue and headroom",
           {{"--watch", Arity::kFlag, "Refresh every second"}},
           show_status},
          {"",
           "plan",
           "Show where and when VMs would be back if hosts failed; changes nothing",
           {{"--fail", Arity::kOneOrMore, "Hosts or racks"}},
           show_plan}};
}

}  // namespace qfence::cli

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "cli/command_table.h"
#include "cli/incident_report.h"
#include "cli/inventory/csv_reader.h"
#include "cli/requests.h"
#include "cli/text_format.h"

namespace qfence::cli {
namespace {

// The apostrophe keeps a spreadsheet from evaluating a text as a formula.
std::string format_csv_field(const std::string& key, const Json& value) {
  if (value.is_null()) {
    return {};
  }
  if (key == "fault_time_ms") {
    return fmt::format("{:%FT%TZ}", fmt::gmtime(value.get<std::time_t>() / 1000));
  }
  const std::string text = format_value(value);
  const bool is_formula = !value.is_number() && text.find_first_of("=+-@") == 0;
  return format_csv_cell(is_formula ? "'" + text : text);
}

std::string format_csv(const Json& elements, const std::vector<std::string>& keys) {
  Row cells(keys.size());
  std::ranges::replace_copy(keys, cells.begin(), "fault_time_ms", "fault_time");
  std::string text = fmt::format("{}\n", fmt::join(cells, ","));
  for (const Json& element : elements) {
    std::ranges::transform(keys, cells.begin(), [&](const std::string& key) {
      return format_csv_field(key, element.value(key, Json()));
    });
    text += fmt::format("{}\n", fmt::join(cells, ","));
  }
  return text;
}

std::string describe_estimates(const Json& incidents) {
  std::vector<std::string> ids;
  for (const Json& incident : incidents) {
    if (incident.value("is_estimate", false)) {
      ids.push_back(format_value(incident.at("id")));
    }
  }
  return ids.empty()
             ? ""
             : fmt::format(
                   "The times of incident {} are estimates; the outage may have been longer.\n",
                   fmt::join(ids, ", "));
}

std::string format_incidents(const Json& incidents) {
  return format_table(incidents, {{"ID", "id"},
                                  {"FAULT", "fault_time_ms", format_time},
                                  {"KIND", "kind"},
                                  {"HOSTS", "host_count"},
                                  {"RACKS", "racks"},
                                  {"VMS", "vm_count"},
                                  {"RECOVERED", "recovered_count"},
                                  {"DOWN", "down_count"},
                                  {"MAX DOWNTIME", "max_downtime_ms", format_duration},
                                  {"READY AFTER", "ready_ms", format_duration},
                                  {"OBJECTIVE", "verdict"},
                                  {"FIRST HOST", "first_host"},
                                  {"REASON", "reason"}}) +
         describe_estimates(incidents);
}

std::string format_priorities(const Json& incident) {
  const Json priorities = incident.value("priorities", Json::array());
  return priorities.empty()
             ? ""
             : format_table(priorities, {{"PRIORITY", "priority"},
                                         {"VMS", "vm_count"},
                                         {"RUNNING", "running_count"},
                                         {"RECOVERED", "recovered_count"},
                                         {"RUNNING AFTER", "running_ms", format_duration},
                                         {"READY AFTER", "ready_ms", format_duration}}) +
                   "\n";
}

std::string format_incident(const Json& response) {
  return fmt::format(
      "{}\n{}{}\n{}", format_incidents(Json::array({response.at("incident")})),
      format_priorities(response.at("incident")),
      format_table(response.at("hosts"), {{"HOST", "host"},
                                          {"FAULT", "fault_time_ms", format_time},
                                          {"EARLY FENCE", "early_fence_time_ms", format_time},
                                          {"FENCED", "fenced_time_ms", format_time},
                                          {"VMS", "vm_count"},
                                          {"REASON", "reason"},
                                          {"WATCHDOG", "watchdog_reason"}}),
      format_table(response.at("vms"), {{"VM", "vm"},
                                        {"FROM", "host"},
                                        {"TO", "recovery_host"},
                                        {"OUTCOME", "outcome"},
                                        {"DOWNTIME", "downtime_ms", format_duration},
                                        {"READY AFTER", "ready_ms", format_duration},
                                        {"REASON", "reason"}}));
}

// With --csv, prints `csv_keys` of each element of the response's array `list_key`.
Status print_incident_resource(Invocation& invocation, const std::string& target,
                               const Formatter& format, const char* list_key,
                               const std::vector<std::string>& csv_keys) {
  const bool is_csv = invocation.has_argument("--csv");
  if (is_csv && invocation.has_argument("--json")) {
    return make_error(ErrorCode::kInvalidArgument, "specify either --csv or --json");
  }
  return print_resource(invocation, target, [&](const Json& response) {
    if (!is_csv) {
      return format(response);
    }
    Json rows = response.at(list_key);
    for (Json& row : rows) {
      row["is_estimate"] = response.value("incident", row).value("is_estimate", Json());
    }
    return format_csv(rows, csv_keys);
  });
}

Status list_incidents(Invocation& invocation) {
  return print_incident_resource(
      invocation, "/v1/incidents",
      [](const Json& response) { return format_incidents(response.at("incidents")); }, "incidents",
      {"id", "fault_time_ms", "host_count", "racks", "vm_count", "recovered_count", "down_count",
       "withdrawn_count", "max_downtime_ms", "first_host", "reason", "is_estimate", "running_ms",
       "ready_ms", "kind"});
}

std::string get_incident_target(const Invocation& invocation) {
  const std::string id = invocation.has_argument("ID") ? invocation.get_string("ID") : "latest";
  return "/v1/incidents/" + encode_url_component(id);
}

Status write_incident_report(Invocation& invocation) {
  const Result<Json> response = read_resource(invocation, get_incident_target(invocation));
  QFENCE_RETURN_IF_ERROR(response);
  const Json& incident = response->at("incident");
  if (!incident.contains("verdict")) {
    return make_error(ErrorCode::kConflict,
                      "the host that answered is older than 0.7.0; pass another one as --endpoint");
  }
  const std::string path = invocation.get_string("--output");
  QFENCE_RETURN_IF_ERROR(write_output_file(path, render_incident_report(*response)));
  invocation.print_result(
      {{"output", path}, {"incident", incident}},
      fmt::format("Wrote the report of incident {} to {}. Objective: {}.\n",
                  format_value(incident.at("id")), path, format_value(incident.at("verdict"))));
  return {};
}

Status show_incident(Invocation& invocation) {
  return print_incident_resource(
      invocation, get_incident_target(invocation), format_incident, "vms",
      {"vm", "host", "recovery_host", "outcome", "downtime_ms", "reason", "is_estimate", "priority",
       "released_ms", "started_ms", "running_ms", "ready_ms"});
}

}  // namespace

std::vector<Command> get_incident_commands() {
  return {{"incident", "list", "List past outages, newest first",
           make_read_parameters({{"--csv", Arity::kFlag, "Print one CSV row for each incident"}}),
           list_incidents},
          {"incident", "show", "Show an outage's hosts, and the downtime of each of its VMs",
           make_read_parameters({{"ID", Arity::kOptional, "The incident; default the latest"},
                                 {"--csv", Arity::kFlag, "Print one CSV row for each VM"}}),
           show_incident},
          {"incident", "report", "Write an outage's phases, times and verdict as one HTML file",
           make_read_parameters({{"ID", Arity::kOptional, "The incident; default the latest"},
                                 {"--output", Arity::kRequired, "The file to write"}}),
           write_incident_report}};
}

}  // namespace qfence::cli

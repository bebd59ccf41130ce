#include "cli/incident_report.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <array>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/text_format.h"

namespace qfence::cli {
namespace {

constexpr const char* kReportStyle = R"(
body { max-width: 62rem; margin: 2rem auto; padding: 0 1rem; font: 15px/1.45 system-ui, sans-serif;
       color: #1b2330; background: #fff; print-color-adjust: exact; }
h1 { margin-bottom: 0; } h2 { margin: 2rem 0 .4rem; font-size: 1.15rem; }
p, td { overflow-wrap: anywhere; } .note { color: #566173; margin: .3rem 0; }
#verdict { margin: 1.2rem 0; padding: .8rem 1rem; border-left: 6px solid; background: #f3f5f8; }
#verdict strong { display: block; font-size: 1.4rem; } #verdict span { color: #1b2330; }
.met { color: #17804a; } .missed { color: #c2242c; } .pending { color: #8f5500; }
table { width: 100%; border-collapse: collapse; font-variant-numeric: tabular-nums; }
th, td { padding: .25rem .5rem; border-bottom: 1px solid #dde2ea; text-align: left; }
th { color: #566173; font-size: .85rem; } tr { break-inside: avoid; }
th, td:not(:last-child) { white-space: nowrap; }
svg { overflow: visible; } svg text { font-size: 12px; fill: #566173; }
.chart { display: block; width: 100%; } td svg { display: block; width: 11rem; height: 12px; }
.grid { stroke: #dde2ea; } .objective { stroke: #c2242c; stroke-width: 2; stroke-dasharray: 5 3; }
.failover { fill: #8793a6; } .wait { fill: #e69f00; } .launch { fill: #0072b2; }
.boot { fill: #009e73; } .down { fill: #d55e00; }
polyline { fill: none; stroke-width: 2.5; } .running { stroke: #0072b2; } .ready { stroke: #009e73; }
.legend { display: flex; flex-wrap: wrap; gap: .2rem 1.2rem; padding: 0; list-style: none; font-size: .9rem; }
)";

struct ReportPhase {
  const char* name;
  const char* end_key;
  const char* description;
};
constexpr std::array<ReportPhase, 4> kReportPhases{
    {{"failover", "released_ms", "Failover: the old copy is fenced or stopped"},
     {"wait", "started_ms", "Wait: drain, capacity, dependencies"},
     {"launch", "running_ms", "Launch: until it runs"},
     {"boot", "ready_ms", "Boot: until its check passes"}}};

constexpr double kPlotLeft = 110;
constexpr double kPlotWidth = 770;
constexpr double kPlotTop = 22;
constexpr double kBarPitch = 34;
constexpr double kCurveHeight = 170;

using VmGroup = std::vector<const Json*>;  // Ascending by outage_ms.

// Every value of the response enters the document through this, or as a number.
std::string escape_html(const Json& value) {
  std::string html;
  for (const char character : format_value(value)) {
    html += std::string_view("<>&\"'").find(character) != std::string_view::npos
                ? fmt::format("&#{};", static_cast<int>(character))
                : std::string(1, character);
  }
  return html;
}

std::string format_report_seconds(const Json& milliseconds) {
  return milliseconds.is_null() ? "&ndash;"
                                : fmt::format("{:.1f}&nbsp;s", milliseconds.get<double>() / 1000);
}

std::string format_utc_time(const Json& unix_time_ms) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime(unix_time_ms.get<std::time_t>() / 1000));
}

std::string render_html_table(const char* id, const Row& titles, const std::vector<Row>& rows) {
  std::string html =
      fmt::format("<table id='{}'><thead><tr><th>{}<tbody>\n", id, fmt::join(titles, "<th>"));
  for (const Row& row : rows) {
    html += fmt::format("<tr><td>{}\n", fmt::join(row, "<td>"));
  }
  return html + "</table>\n";
}

bool is_unfinished(const Json& vm) {
  return vm.at("outcome") != "recovered" && vm.at("outcome") != "withdrawn";
}

std::string render_group_verdict(const VmGroup& vms) {
  const auto late_count =
      std::ranges::count_if(vms, [](const Json* vm) { return vm->at("is_late") == true; });
  if (late_count > 0) {
    return vms.size() == 1
               ? "<b class='missed'>missed</b>"
               : fmt::format("<b class='missed'>missed by {}</b>", format_count(late_count, "VM"));
  }
  return std::ranges::any_of(vms, [](const Json* vm) { return is_unfinished(*vm); })
             ? "<b class='pending'>pending</b>"
             : "<b class='met'>met</b>";
}

// The time by which `fraction` of the VMs had reached `key`; null if fewer have.
Json compute_group_time(const VmGroup& vms, const char* key, double fraction) {
  std::vector<std::int64_t> times_ms;
  double expected_count = 0;
  for (const Json* vm : vms) {
    if (!vm->at(key).is_null()) {
      times_ms.push_back(vm->at(key));
    }
    expected_count += !vm->at(key).is_null() || is_unfinished(*vm) ? 1 : 0;
  }
  std::ranges::sort(times_ms);
  const auto count = static_cast<std::size_t>(std::ceil(fraction * expected_count));
  return count == 0 || count > times_ms.size() ? Json() : Json(times_ms[count - 1]);
}

// What the hosts did, and from when the times count.
std::pair<const char*, const char*> describe_kind(const Json& incident) {
  if (incident.value("is_planned", false)) {
    return {incident.at("kind") == "drain" ? "began a planned drain" : "began a planned shutdown",
            "the request to stop the VM"};
  }
  const std::string kind = incident.value("kind", "fence");
  if (kind == "fence") {
    return {"failed", "the last lease renewal of the VM's host"};
  }
  return {kind == "storage_loss" ? "lost storage" : "lost a service link", "that loss"};
}

class IncidentReport {
 public:
  explicit IncidentReport(const Json& response);

  std::string render_document() const;

 private:
  double to_x(double time_ms) const { return kPlotWidth * std::max(0.0, time_ms) / axis_end_ms_; }
  std::string render_verdict() const;
  std::string render_chart(const char* label, double height, const std::string& marks) const;
  std::string render_bar(const Json& vm, double top, double height) const;
  std::string render_phase_chart() const;
  std::string render_progress_chart() const;
  std::string render_priority_table() const;
  std::string render_host_table() const;
  std::string render_vm_table() const;

  const Json& response_;
  const Json& incident_ = response_.at("incident");
  double objective_ms_ = incident_.at("objective_ms");
  double axis_end_ms_ = 0;
  VmGroup vms_;
  std::map<Json, VmGroup, std::greater<>> groups_;  // By priority, which can be null.
};

IncidentReport::IncidentReport(const Json& response) : response_(response) {
  for (const Json& vm : response.at("vms")) {
    vms_.push_back(&vm);
  }
  const auto get_outage_ms = [](const Json* vm) { return vm->at("outage_ms").get<double>(); };
  std::ranges::stable_sort(vms_, {}, get_outage_ms);
  for (const Json* vm : vms_) {
    groups_[vm->at("priority")].push_back(vm);
  }
  axis_end_ms_ = 1.03 * std::max(objective_ms_, vms_.empty() ? 0 : get_outage_ms(vms_.back()));
}

std::string IncidentReport::render_verdict() const {
  const auto count_vms = [&](auto predicate) {
    return static_cast<std::size_t>(std::ranges::count_if(vms_, predicate));
  };
  const std::size_t unfinished_count = count_vms([](const Json* vm) { return is_unfinished(*vm); });
  std::string details =
      fmt::format("{} of {} exceeded it.", escape_html(incident_.at("late_count")),
                  format_count(vms_.size(), "affected VM"));
  if (!vms_.empty()) {
    details += fmt::format(
        " The longest outage {} {}, of {}.", is_unfinished(*vms_.back()) ? "so far is" : "was",
        format_report_seconds(vms_.back()->at("outage_ms")), escape_html(vms_.back()->at("vm")));
  }
  const std::pair<const char*, std::size_t> counts[] = {
      {"Not recovered yet", unfinished_count},
      {"Disabled or removed before the recovery", incident_.at("withdrawn_count")},
      {"Without a ready check, so counted only until running", count_vms([](const Json* vm) {
         return vm->at("outcome") == "recovered" && vm->at("ready_ms").is_null();
       })}};
  for (const auto& [description, count] : counts) {
    details += count > 0 ? fmt::format(" {}: {}.", description, format_count(count, "VM")) : "";
  }
  if (incident_.at("is_estimate") == true) {
    details += " <b>The times are estimates; the outage may have been longer.</b>";
  }
  return fmt::format(
      "<div id='verdict' class='{0}'><strong>Objective of {1}: "
      "{0}</strong><span>{2}</span></div>\n",
      escape_html(incident_.at("verdict")), format_report_seconds(objective_ms_), details);
}

// The origin of `marks` is the top left corner of the plot.
std::string IncidentReport::render_chart(const char* label, double height,
                                         const std::string& marks) const {
  constexpr int kMaxTickCount = 12;
  double step_ms = std::pow(10, std::floor(std::log10(axis_end_ms_ / kMaxTickCount)));
  for (const double factor : {2.0, 2.5, 2.0}) {
    step_ms *= axis_end_ms_ / step_ms > kMaxTickCount ? factor : 1;
  }
  std::string axis;
  for (int tick = 0; tick * step_ms <= axis_end_ms_; ++tick) {
    axis += fmt::format(
        "<line class='grid' x1='{0:.1f}' x2='{0:.1f}' y2='{1}'/>"
        "<text x='{0:.1f}' y='{2}' text-anchor='middle'>{3:.7g} s</text>\n",
        to_x(tick * step_ms), height, height + 16, tick * step_ms / 1000);
  }
  return fmt::format(
      "<svg class='chart' role='img' aria-label='{0}' viewBox='{1} {2} 960 {3}'>\n{4}{5}"
      "<line class='objective' x1='{6:.1f}' x2='{6:.1f}' y1='-4' y2='{7}'/>"
      "<text x='{6:.1f}' y='-9' text-anchor='middle'>objective</text></svg>\n",
      label, -kPlotLeft, -kPlotTop, height + 2 * kPlotTop, axis, marks, to_x(objective_ms_),
      height);
}

std::string IncidentReport::render_bar(const Json& vm, double top, double height) const {
  std::string marks;
  double begin_ms = 0;
  const auto add_segment = [&](const char* name, double end_ms) {
    if (end_ms > begin_ms) {
      marks += fmt::format(
          "<rect class='{0}' x='{1:.1f}' y='{2}' width='{3:.1f}' height='{4}'>"
          "<title>{0} {5}</title></rect>",
          name, to_x(begin_ms), top, to_x(end_ms - begin_ms), height,
          format_report_seconds(end_ms - begin_ms));
      begin_ms = end_ms;
    }
  };
  for (const ReportPhase& phase : kReportPhases) {
    if (const Json& end_ms = vm.at(phase.end_key); !end_ms.is_null()) {
      add_segment(phase.name, end_ms);
    }
  }
  add_segment("down", vm.at("outage_ms"));
  return marks;
}

std::string IncidentReport::render_phase_chart() const {
  std::string marks;
  double top = 0;
  for (const auto& [priority, vms] : groups_) {
    const Json& last = *vms.back();
    marks += fmt::format(
        "{0}<text x='-8' y='{1}' text-anchor='end'>priority {2}</text>"
        "<text x='{3:.1f}' y='{1}'>{4}</text>\n",
        render_bar(last, top + 6, kBarPitch - 12), top + 21, escape_html(priority),
        to_x(last.at("outage_ms")) + 6, format_report_seconds(last.at("outage_ms")));
    top += kBarPitch;
  }
  std::string legend;
  const auto add_entry = [&](const char* name, const char* description) {
    legend += fmt::format(
        "<li><svg width='11' height='11'><rect class='{}' width='11' height='11'/></svg> {}", name,
        description);
  };
  for (const ReportPhase& phase : kReportPhases) {
    add_entry(phase.name, phase.description);
  }
  if (marks.find("class='down'") != std::string::npos) {
    add_entry("down", "Not recovered");
  }
  return fmt::format("{}<ul class='legend'>{}</ul>\n",
                     render_chart("The phases of each priority", top, marks), legend);
}

std::string IncidentReport::render_progress_chart() const {
  std::string marks = fmt::format(
      "<text x='-8' y='4' text-anchor='end'>{}</text><text x='-8' y='{}' "
      "text-anchor='end'>0</text>",
      format_count(vms_.size(), "VM"), kCurveHeight + 4);
  std::string legend;
  for (const std::string name : {"running", "ready"}) {
    std::map<long, double> counts_by_x;
    for (const Json* vm : vms_) {
      if (const Json& time_ms = vm->at(name + "_ms"); !time_ms.is_null()) {
        ++counts_by_x[std::lround(to_x(time_ms))];
      }
    }
    std::string points;
    double y = kCurveHeight;
    for (const auto& [x, count] : counts_by_x) {
      const double next_y = y - kCurveHeight * count / static_cast<double>(vms_.size());
      points += fmt::format("{0},{1:.1f} {0},{2:.1f} ", x, y, next_y);
      y = next_y;
    }
    marks += fmt::format("<polyline class='{}' points='0,{} {}{:.1f},{:.1f}'/>\n", name,
                         kCurveHeight, points, kPlotWidth, y);
    legend += fmt::format(
        "<li><svg width='18' height='11'><polyline class='{0}' points='0,6 18,6'/></svg> {0}",
        name);
  }
  return fmt::format("{}<ul class='legend'>{}</ul>\n",
                     render_chart("The VMs that run and are ready", kCurveHeight, marks), legend);
}

std::string IncidentReport::render_priority_table() const {
  std::vector<Row> rows;
  for (const auto& [priority, vms] : groups_) {
    Row& row = rows.emplace_back(Row{escape_html(priority), std::to_string(vms.size())});
    for (const char* key : {"running_ms", "ready_ms"}) {
      for (const double fraction : {0.5, 1.0}) {
        row.push_back(format_report_seconds(compute_group_time(vms, key, fraction)));
      }
    }
    row.push_back(escape_html(vms.back()->at("vm")));
    row.push_back(render_group_verdict(vms));
  }
  return render_html_table("priorities",
                           {"Priority", "VMs", "Half running", "All running", "Half ready",
                            "All ready", "Slowest VM", "Objective"},
                           rows);
}

std::string IncidentReport::render_host_table() const {
  std::vector<Row> rows;
  for (const Json& host : response_.at("hosts")) {
    Row& row = rows.emplace_back(Row{escape_html(host.at("host")), escape_html(host.at("rack")),
                                     escape_html(host.at("vm_count")),
                                     format_utc_time(host.at("fault_time_ms"))});
    for (const char* key : {"revoked_time_ms", "early_fence_time_ms", "fenced_time_ms"}) {
      row.push_back(format_report_seconds(
          host.at(key).is_null()
              ? Json()
              : Json(host.at(key).get<double>() - host.at("fault_time_ms").get<double>())));
    }
    const Json& watchdog_reason = host.at("watchdog_reason");
    row.push_back(escape_html(host.at("reason")) +
                  (watchdog_reason.is_null() ? "" : "; watchdog: " + escape_html(watchdog_reason)));
  }
  return render_html_table(
      "hosts", {"Host", "Rack", "VMs", "Fault", "Revoked", "Early fence", "Fenced", "Reason"},
      rows);
}

std::string IncidentReport::render_vm_table() const {
  std::vector<Row> rows;
  for (auto iterator = vms_.rbegin(); iterator != vms_.rend(); ++iterator) {
    const Json& vm = **iterator;
    Row& row = rows.emplace_back();
    for (const char* key : {"vm", "priority", "host", "recovery_host"}) {
      row.push_back(escape_html(vm.at(key)));
    }
    for (const ReportPhase& phase : kReportPhases) {
      row.push_back(format_report_seconds(vm.at(phase.end_key)));
    }
    row.push_back(fmt::format(
        "<svg viewBox='0 0 {0} 1' preserveAspectRatio='none'>{1}<line class='objective' "
        "vector-effect='non-scaling-stroke' x1='{2:.1f}' x2='{2:.1f}' y2='1'/></svg>",
        kPlotWidth, render_bar(vm, 0, 1), to_x(objective_ms_)));
    row.push_back(render_group_verdict({&vm}) +
                  (vm.at("outcome") == "recovered" ? "" : ", " + escape_html(vm.at("outcome"))) +
                  (vm.at("reason").is_null() ? "" : ": " + escape_html(vm.at("reason"))));
  }
  return render_html_table("vms",
                           {"VM", "Priority", "From", "To", "Released", "Started", "Running",
                            "Ready", "Phases", "Objective"},
                           rows);
}

std::string IncidentReport::render_document() const {
  const std::string title =
      fmt::format("Incident {} of cluster {}", escape_html(incident_.at("id")),
                  escape_html(response_.at("cluster_name")));
  const auto [event, origin] = describe_kind(incident_);
  std::string html = fmt::format(
      "<!doctype html>\n<html lang='en'><meta charset='utf-8'>\n"
      "<meta name='viewport' content='width=device-width, initial-scale=1'>\n"
      "<meta http-equiv='Content-Security-Policy' content=\"default-src 'none'; style-src "
      "'unsafe-inline'\">\n<title>{0}</title><style>{1}</style>\n<h1>{0}</h1>\n"
      "<p class='note'>{2} {8} at {3}. Each time counts from {9}. This is the record at {4}, "
      "revision {5}{6}.</p>\n{7}",
      title, kReportStyle, format_count(incident_.at("host_count"), "host"),
      format_utc_time(incident_.at("fault_time_ms")), format_utc_time(response_.at("time_ms")),
      escape_html(response_.at("revision")),
      response_.at("stale") == true ? ", <b>which no majority has confirmed as current</b>" : "",
      render_verdict(), event, origin);
  if (!vms_.empty()) {
    html += fmt::format(
        "<h2>Phases</h2><p class='note'>The slowest VM of each priority.</p>\n{}{}"
        "<h2>Progress</h2>\n{}",
        render_phase_chart(), render_priority_table(), render_progress_chart());
  }
  return fmt::format("{}<h2>Hosts</h2>\n{}<h2>VMs, slowest first</h2>\n{}</html>\n", html,
                     render_host_table(), render_vm_table());
}

}  // namespace

std::string render_incident_report(const Json& response) {
  return IncidentReport(response).render_document();
}

}  // namespace qfence::cli

#include "cli/incident_report.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace qfence::cli {
namespace {

using testing::HasSubstr;
using testing::Not;

// One VM that is still down, in a record from before feature version 3. Each text is `text`.
Json make_incident_response(const std::string& text) {
  Json response = Json::parse(R"({
    "revision": 7, "stale": true, "time_ms": 200000, "cluster_name": "",
    "incident": {"id": 1, "fault_time_ms": 0, "host_count": 1, "withdrawn_count": 0,
                 "is_estimate": true, "objective_ms": 120000, "late_count": 1, "verdict": "missed"},
    "hosts": [{"host": "", "rack": "", "reason": "", "watchdog_reason": "", "fault_time_ms": 0,
               "revoked_time_ms": 40000, "early_fence_time_ms": null, "fenced_time_ms": null,
               "vm_count": 1}],
    "vms": [{"vm": "", "host": "", "outcome": "down", "priority": null, "released_ms": null,
             "started_ms": null, "running_ms": null, "ready_ms": null, "outage_ms": 200000,
             "is_late": true, "recovery_host": "", "reason": ""}]})");
  for (Json* object : {&response, &response["hosts"][0], &response["vms"][0]}) {
    std::replace(object->begin(), object->end(), Json(""), Json(text));
  }
  return response;
}

TEST(IncidentReportTest, TextStaysText) {
  const std::string html = render_incident_report(make_incident_response("<img src='x'>&\""));
  EXPECT_THAT(html, Not(HasSubstr("<img")));
  EXPECT_THAT(html, HasSubstr("&#60;img src=&#39;x&#39;&#62;&#38;&#34;"));
}

TEST(IncidentReportTest, MarksWhatIsUnfinishedEstimatedOrStale) {
  const std::string html = render_incident_report(make_incident_response("a"));
  for (const char* expected : {"so far is 200.0", "Not recovered yet: 1 VM", "times are estimates",
                               "no majority has confirmed", "<rect class='down'"}) {
    EXPECT_THAT(html, HasSubstr(expected));
  }
}

TEST(IncidentReportTest, HostWithoutVmsHasNoChart) {
  Json response = make_incident_response("a");
  response["vms"] = Json::array();
  EXPECT_THAT(render_incident_report(response), Not(HasSubstr("<svg")));
}

}  // namespace
}  // namespace qfence::cli

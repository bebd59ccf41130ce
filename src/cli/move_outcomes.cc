#include "cli/move_outcomes.h"

#include <map>
#include <nlohmann/json.hpp>
#include <set>

#include "base/text.h"
#include "cli/text_format.h"

namespace qfence::cli {
namespace {

ProgressProbe add_event_check(ProgressProbe probe, const Json& response,
                              std::function<Status(const Json& events)> check_events) {
  return [probe = std::move(probe), check_events = std::move(check_events),
          revision = response.at("revision").get<std::uint64_t>()](
             Invocation& invocation) -> Result<Progress> {
    Result<Progress> progress = probe(invocation);
    if (!progress || !progress->is_complete) {
      return progress;
    }
    const Result<Json> batch =
        invocation.fetch_json({.target = fmt::format("/v1/events?after={}", revision - 1)});
    QFENCE_RETURN_IF_ERROR(batch);
    if (batch->value("has_gap", false)) {
      print_notice(
          "warning: some events since the change are no longer recorded, so a restart of a VM may "
          "go unreported");
    }
    QFENCE_RETURN_IF_ERROR(check_events(batch->value("events", Json::array())));
    return progress;
  };
}

// A guest that survives goes from `migrating` through `starting` to `running`, on either host.
// Returns the reason of each VM's first other event.
std::map<std::string, std::string> find_restarted_migrations(const Json& events,
                                                             const NamePredicate& is_subject) {
  std::set<std::string> migrating_vms;
  std::map<std::string, std::string> reasons_by_stopped_vm;
  std::map<std::string, std::string> reasons_by_restarted_vm;
  for (const Json& event : events) {
    if (event.value("type", "") == "readiness" || !event.value("vm", Json()).is_string() ||
        !is_subject(event.at("vm"))) {
      continue;
    }
    const std::string name = event.at("vm");
    if (event.at("event") == "migrating") {
      migrating_vms.insert(name);
    } else if (event.at("event") == "running") {
      migrating_vms.erase(name);
      reasons_by_restarted_vm.insert(reasons_by_stopped_vm.extract(name));
    } else if (event.at("event") != "starting" && migrating_vms.contains(name)) {
      reasons_by_stopped_vm.emplace(name, format_value(event.at("reason")));
    }
  }
  return reasons_by_restarted_vm;
}

Status check_live_migrations(const NamePredicate& is_subject, const Json& events) {
  std::vector<std::string> lines;
  for (const auto& [name, reason] : find_restarted_migrations(events, is_subject)) {
    lines.push_back(fmt::format("\n  {}: {}", name, reason));
  }
  if (lines.empty()) {
    return {};
  }
  return make_error(ErrorCode::kConflict, "the live migration of {} ended in a restart:{}",
                    format_count(lines.size(), "VM"), fmt::join(lines, ""));
}

Status print_displaced_vms(const Json& events) {
  std::set<std::string> names;
  for (const Json& event : events) {
    if (event.contains("displaced")) {
      names.insert(event.at("vm").get<std::string>());
    }
  }
  if (!names.empty()) {
    print_notice(fmt::format("warning: {} moved or stopped to make room: {}",
                             format_count(names.size(), "VM"), fmt::join(names, ", ")));
  }
  return {};
}

}  // namespace

ProgressProbe add_live_migration_check(ProgressProbe probe, const Json& response,
                                       NamePredicate is_subject) {
  return add_event_check(std::move(probe), response,
                         std::bind_front(check_live_migrations, std::move(is_subject)));
}

ProgressProbe add_displacement_warning(ProgressProbe probe, const Json& response) {
  return add_event_check(std::move(probe), response, print_displaced_vms);
}

}  // namespace qfence::cli

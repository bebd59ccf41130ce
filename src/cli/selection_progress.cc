#include "cli/selection_progress.h"

#include <fnmatch.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "cli/move_outcomes.h"
#include "cli/placement_progress.h"
#include "cli/vm_progress.h"

namespace qfence::cli {
namespace {

ProgressProbe make_selected_vms_probe(const std::string& verb, const cluster_pb::ChangeVms& request,
                                      const Json& response) {
  const std::vector<std::string> names = response.value("selected", Json::array());
  std::vector<ProgressProbe> probes;
  if (!request.add_tags().empty() || !request.fields().tags().empty()) {
    probes.push_back(
        make_placement_probe(response, [request, selected = std::set(names.begin(), names.end())](
                                           const Json& vm, const cluster_pb::Rule& rule) {
          return selected.contains(vm.at("name")) &&
                 (has_common_name(rule.tags(), request.add_tags()) ||
                  has_common_name(rule.tags(), request.fields().tags()));
        }));
  }
  EnabledByName vms;
  for (const std::string& name : names) {
    if (verb == "relocate" || verb == "migrate") {
      probes.push_back(make_move_probe(name, response.at("revision"), request.to()));
    } else if (verb == "remove" || verb == "release") {
      probes.push_back(make_removal_probe(name));
    } else {
      vms.emplace(name, get_expected_enabled(verb, request.fields()));
    }
  }
  if (!vms.empty()) {
    probes.push_back(make_inventory_probe(std::move(vms)));
  }
  ProgressProbe probe = chain_probes(std::move(probes));
  if (verb == "migrate") {
    return add_live_migration_check(
        std::move(probe), response,
        [selected = std::set(names.begin(), names.end())](const std::string& name) {
          return selected.contains(name);
        });
  }
  return verb == "restart" ? add_displacement_warning(std::move(probe), response) : probe;
}

// The VMs that the names, patterns and tag of `request` match now.
Result<Json> fetch_selected_names(Invocation& invocation, const cluster_pb::ChangeVms& request) {
  const Result<Json> list =
      invocation.fetch_json({.target = "/v1/vms" + make_query(invocation, {"tag"})});
  QFENCE_RETURN_IF_ERROR(list);
  Json names = Json::array();
  for (const Json& vm : list->at("vms")) {
    const auto matches_name = [name =
                                   vm.at("name").get<std::string>()](const std::string& pattern) {
      return ::fnmatch(pattern.c_str(), name.c_str(), 0) == 0;
    };
    if (request.vms().empty() || std::ranges::any_of(request.vms(), matches_name)) {
      names.push_back(vm.at("name"));
    }
  }
  return names;
}

// A replayed response lacks the selection, so the probe evaluates it again. A VM may have lost the
// tag since then, so it also waits for each VM that is in a transition of the same direction.
ProgressProbe make_replay_probe(const std::string& verb, const cluster_pb::ChangeVms& request,
                                Json response) {
  std::vector<ProgressProbe> probes{
      [verb, request, response = std::move(response),
       probe = ProgressProbe()](Invocation& invocation) mutable -> Result<Progress> {
        if (!probe) {
          const Result<Json> names = fetch_selected_names(invocation, request);
          QFENCE_RETURN_IF_ERROR(names);
          response["selected"] = *names;
          probe = make_selected_vms_probe(verb, request, response);
        }
        return probe(invocation);
      }};
  if (request.has_tag()) {
    const bool is_enabled = get_expected_enabled(verb, request.fields())
                                .value_or(verb != "remove" && verb != "release");
    probes.push_back(make_pending_vms_probe([is_enabled](const Json& vm) {
      return vm.at("enabled") == is_enabled && is_in_transition(vm);
    }));
  }
  return chain_probes(std::move(probes));
}

}  // namespace

std::optional<bool> get_expected_enabled(const std::string& verb,
                                         const cluster_pb::VmSpec& fields) {
  if (fields.has_enabled()) {
    return fields.enabled();
  }
  if (verb == "add" || verb == "enable" || verb == "restart" || verb == "disable") {
    return verb != "disable";
  }
  return std::nullopt;
}

ProgressProbe make_selection_probe(const std::string& verb, const cluster_pb::ChangeVms& request,
                                   const Json& response) {
  return response.contains("replayed") ? make_replay_probe(verb, request, response)
                                       : make_selected_vms_probe(verb, request, response);
}

}  // namespace qfence::cli

#include "daemon/api/readiness_document.h"

#include <map>
#include <set>

#include "base/text.h"
#include "core/state/rules/offer_filter.h"
#include "daemon/api/json_values.h"

namespace qfence {
namespace {

struct HostEvaluation {
  std::set<HostId> eligible_hosts;
  std::vector<std::string> blockers;
};

HostEvaluation evaluate_hosts(const ClusterState& state, const HostRequirements& requirements) {
  HostEvaluation evaluation;
  std::map<Ineligibility, std::vector<std::string>> host_names_by_reason;
  for (const Host& host : state.get_hosts()) {
    if (const auto reason = find_ineligibility(state, requirements, host); !reason) {
      evaluation.eligible_hosts.insert(host.id);
    } else if (host.accepts_vms()) {
      host_names_by_reason[*reason].push_back(host.get_name());
    }
  }
  for (const auto& [reason, names] : host_names_by_reason) {
    evaluation.blockers.push_back(fmt::format("{}: {}", format_names(names), reason.format_text()));
  }
  return evaluation;
}

}  // namespace

HttpResponse render_readiness(const ClusterView& view, const std::vector<VmId>& ids) {
  const ClusterState& state = view.get_state();
  std::map<HostRequirements, HostEvaluation> evaluations;
  OfferFilter offer_filter(state);
  std::map<HostId, std::set<HostId>> unreachable_targets;  // By source.
  for (const Host& host : state.get_hosts()) {
    unreachable_targets[host.id] = collect_unreachable_targets(state, host);
  }
  Json vms = Json::array();
  for (const Vm& vm : state.get_vms()) {
    if (!ids.empty() && !std::ranges::binary_search(ids, vm.id)) {
      continue;
    }
    const auto [entry, is_new] = evaluations.try_emplace(
        offer_filter.remove_universal_offers(get_host_requirements(state, vm)));
    if (is_new) {
      entry->second = evaluate_hosts(state, entry->first);
    }
    const std::set<HostId>& hosts = entry->second.eligible_hosts;
    std::vector<std::string> blockers = entry->second.blockers;
    std::vector<std::string> unreachable_names;
    for (const HostId id : unreachable_targets[vm.spec->live_migration() ? vm.host : HostId()]) {
      if (hosts.contains(id)) {
        unreachable_names.push_back(state.find_host(id)->get_name());
      }
    }
    if (!unreachable_names.empty()) {
      blockers.push_back(fmt::format("{}: no live migration from {}",
                                     format_names(unreachable_names),
                                     state.find_host(vm.host)->get_name()));
    }
    vms.push_back({{"name", vm.get_name()},
                   {"host_count", hosts.size()},
                   {"other_host_count", hosts.size() - hosts.count(vm.host)},
                   {"obstacles", blockers}});
  }
  return make_read_response(
      view, {{"vms", std::move(vms)}, {"migration_obstacles", list_migration_blockers(state)}});
}

}  // namespace qfence

#include "core/state/rules/eligibility.h"

#include "core/state/datastores/storage_access.h"

namespace qfence {

std::string_view describe_unavailability(const Host& host) {
  if (host.spec->is_witness()) {
    return "a witness";
  }
  if (host.state != HostState::kOnline) {
    return "not online";
  }
  if (host.is_drained) {
    return "drained";
  }
  if (host.is_leaving) {
    return "shutting down";
  }
  if (host.is_hypervisor_unresponsive) {
    return "without a responsive libvirtd";
  }
  if (!host.has_storage) {
    return "without storage";
  }
  return {};
}

bool Host::accepts_vms() const { return describe_unavailability(*this).empty(); }

HostRequirements get_host_requirements(const ClusterState& state, const Vm& vm) {
  HostRequirements requirements{.datastores = get_required_datastores(state, vm)};
  const RuleSet& rule_set = state.get_rule_set();
  if (rule_set.has_rules(vm.id)) {
    for (const VmId member : rule_set.list_colocated_vms(vm.id)) {
      for (const std::uint32_t index : rule_set.get_rule_indexes(member)) {
        if (rule_set.rules[index].definition.kind() == cluster_pb::Rule::REQUIRED_LOCATION) {
          requirements.location_rule_indexes.push_back(index);
        }
      }
    }
  }
  return requirements;
}

std::string Ineligibility::format_text() const { return fmt::format("{} {}", predicate, subject); }

std::optional<Ineligibility> find_ineligibility(const ClusterState& state,
                                                const HostRequirements& requirements,
                                                const Host& host) {
  if (const std::string_view reason = describe_unavailability(host); !reason.empty()) {
    return Ineligibility{"is", reason};
  }
  for (const std::uint32_t index : requirements.location_rule_indexes) {
    if (const cluster_pb::Rule& rule = state.get_rule_set().rules[index].definition;
        !matches_location(rule, *host.spec)) {
      return Ineligibility{"is excluded by rule", rule.name()};
    }
  }
  if (const Datastore* datastore =
          find_unavailable_datastore(state, requirements.datastores, host.id)) {
    return Ineligibility{"cannot use datastore", datastore->get_name()};
  }
  return std::nullopt;
}

}  // namespace qfence

#include "cluster_model/fleet.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <random>
#include <span>

#include "core/state/validation.h"

namespace qfence {
namespace {

constexpr std::int64_t kGib = 1024;
// Relative sizes.
constexpr std::array<Resources, 5> kHostShapes = {
    {{256, 128}, {256, 192}, {384, 128}, {512, 256}, {768, 144}}};
constexpr std::array<std::int64_t, 6> kMemoryPerVcpu = {kGib,     2 * kGib, 4 * kGib,
                                                        4 * kGib, 4 * kGib, 8 * kGib};
constexpr double kParetoExponent = 0.85;
constexpr std::ptrdiff_t kBatchCount = 20;

template <typename Values>
auto draw_element(std::mt19937_64& random, const Values& values) {
  return values[random() % values.size()];
}

Resources draw_vm_size(std::mt19937_64& random, bool is_irregular) {
  const double uniform = 1 - std::generate_canonical<double, 53>(random);
  const auto drawn_mib = static_cast<std::uint64_t>(
      std::min(2 * std::pow(uniform, -1 / kParetoExponent), 128.0) * kGib);
  const auto memory_mib =
      static_cast<std::int64_t>(is_irregular ? drawn_mib / 512 * 512 : std::bit_floor(drawn_mib));
  return {memory_mib,
          std::clamp<std::int64_t>(memory_mib / draw_element(random, kMemoryPerVcpu), 1, 32)};
}

// Adds a rule for the last VMs of `fleet`.
void add_random_rule(std::mt19937_64& random, Fleet& fleet) {
  using cluster_pb::Rule;
  Rule rule;
  rule.set_name(fmt::format("rule-{}", fleet.rules.size()));
  rule.set_kind(static_cast<Rule::Kind>(1 + random() % Rule::START_AFTER));
  const std::size_t vm_count = 2 + random() % 2;
  for (const cluster_pb::VmSpec& vm : std::span(fleet.vms).last(vm_count)) {
    (rule.kind() == Rule::START_AFTER && rule.after().empty() ? *rule.add_after()
                                                              : *rule.add_vms()) = vm.name();
  }
  if (rule.kind() == Rule::REQUIRED_LOCATION || rule.kind() == Rule::PREFERRED_LOCATION) {
    const std::uint64_t rack = random() % 4;
    rule.add_racks(fmt::format("r{}", rack + 1));
    rule.add_racks(fmt::format("r{}", (rack + 1 + random() % 3) % 4 + 1));
  }
  fleet.rules.emplace(fleet.vms.size() - 1, std::move(rule));
}

}  // namespace

Fleet generate_fleet(const FleetOptions& options) {
  std::mt19937_64 random(options.seed);
  Fleet fleet{.hosts = make_uniform_hosts(4, options.hosts_per_rack, {})};
  Resources demand;
  while (fleet.vms.size() < options.vm_count) {
    const Resources size = draw_vm_size(random, options.has_irregular_sizes);
    fleet.vms.push_back(make_vm_spec(fmt::format("vm-{}", fleet.vms.size() + 1), size,
                                     draw_element(random, kFleetPriorities)));
    demand += size;
  }
  std::vector<Resources> shapes;
  Resources surviving;
  for (const cluster_pb::HostSpec& host : fleet.hosts) {
    shapes.push_back(draw_element(random, kHostShapes));
    surviving += host.rack() == "r1" ? Resources{} : shapes.back();
  }
  const auto scale = [&](const Resources& shape, std::int64_t Resources::* resource,
                         bool is_scarce) {
    const double utilization =
        options.utilization_after_loss * (is_scarce || options.are_both_resources_scarce ? 1 : 0.9);
    return static_cast<std::int64_t>(
        std::round(static_cast<double>(shape.*resource * demand.*resource) /
                   static_cast<double>(surviving.*resource) / utilization));
  };
  for (std::size_t index = 0; index < shapes.size(); ++index) {
    const std::int64_t memory_mib =
        scale(shapes[index], &Resources::memory_mib, options.seed % 2 == 0);
    fleet.hosts[index].set_memory_mib((memory_mib + kGib / 2) / kGib * kGib);
    fleet.hosts[index].set_vcpus(scale(shapes[index], &Resources::vcpus, options.seed % 2 == 1));
  }
  return fleet;
}

Fleet generate_mixed_fleet(std::uint64_t seed, int hosts_per_rack, double utilization) {
  constexpr std::array<Resources, 4> kGenerations = {
      {{512, 160}, {768, 192}, {1024, 256}, {1536, 384}}};
  constexpr std::array<std::int64_t, 15> kSizesGib = {1,  2,  4,  6,   8,   12,  16, 32,
                                                      48, 64, 96, 128, 256, 384, 512};
  constexpr std::array<std::int64_t, 5> kGibPerVcpu = {2, 4, 4, 8, 8};
  constexpr std::size_t kVmsPerRule = 15;
  std::discrete_distribution<std::size_t> size_indexes(
      {70, 150, 240, 50, 200, 40, 120, 66, 14, 26, 7, 10, 4.5, 1, 1.5});
  std::mt19937_64 random(seed);
  Fleet fleet{.hosts = make_uniform_hosts(4, hosts_per_rack, {})};
  Resources remaining;
  for (cluster_pb::HostSpec& host : fleet.hosts) {
    const Resources shape = draw_element(random, kGenerations);
    host.set_memory_mib(shape.memory_mib * kGib);
    host.set_vcpus(shape.vcpus);
    remaining += {std::llround(utilization * static_cast<double>(host.memory_mib())),
                  std::llround(utilization * host.vcpus())};
  }
  while (true) {
    const std::int64_t memory_gib = kSizesGib[size_indexes(random)];
    const Resources size{
        memory_gib * kGib,
        std::clamp<std::int64_t>(memory_gib / draw_element(random, kGibPerVcpu), 1, 64)};
    if (!size.fits_in(remaining)) {
      return fleet;
    }
    remaining -= size;
    fleet.vms.push_back(make_vm_spec(fmt::format("vm-{}", fleet.vms.size() + 1), size,
                                     draw_element(random, kFleetPriorities)));
    if (fleet.vms.size() % kVmsPerRule == 0) {
      add_random_rule(random, fleet);
    }
  }
}

void add_application_rules(Fleet& fleet) {
  using cluster_pb::Rule;
  constexpr std::size_t kApplicationSize = 16;
  constexpr std::size_t kTierCount = 4;
  const auto add_rule = [&](std::size_t last_index, Rule::Kind kind) -> Rule& {
    Rule& rule = fleet.rules.emplace(last_index, Rule())->second;
    rule.set_name(fmt::format("application-{}", fleet.rules.size()));
    rule.set_kind(kind);
    return rule;
  };
  for (std::size_t tier = 0; tier < kTierCount; ++tier) {
    add_rule(fleet.vms.size() - 1, Rule::HOST_SPREAD).add_tags(fmt::format("tier-{}", tier));
  }
  for (std::size_t index = 0; index < fleet.vms.size(); ++index) {
    fleet.vms[index].add_tags(fmt::format("tier-{}", index % kTierCount));
    fleet.vms[index].set_live_migration(true);
  }
  for (std::size_t first = 0;
       first + kApplicationSize <= fleet.vms.size() && fleet.rules.size() + 4 <= kMaxRuleCount;
       first += kApplicationSize) {
    for (const auto& [kind, begin, end] :
         {std::tuple(Rule::RACK_ANTI_AFFINITY, 0, 3), std::tuple(Rule::HOST_ANTI_AFFINITY, 3, 9),
          std::tuple(Rule::AFFINITY, 9, 11), std::tuple(Rule::START_AFTER, 3, 11)}) {
      Rule& rule = add_rule(first + kApplicationSize - 1, kind);
      for (int offset = begin; offset < end; ++offset) {
        rule.add_vms(fleet.vms[first + offset].name());
      }
      if (kind == Rule::START_AFTER) {
        rule.add_after(fleet.vms[first].name());
      }
    }
  }
}

ClusterModel start_fleet(const Fleet& fleet) {
  ClusterModel cluster(fleet.hosts);
  add_fleet_vms(fleet, cluster);
  return cluster;
}

void add_fleet_vms(const Fleet& fleet, ClusterModel& cluster) {
  const auto get_boundary = [&](std::ptrdiff_t batch) {
    return std::ssize(fleet.vms) * batch / kBatchCount;
  };
  for (std::ptrdiff_t batch = 0; batch < kBatchCount; ++batch) {
    cluster_pb::Command command = make_apply_command(
        {fleet.vms.begin() + get_boundary(batch), fleet.vms.begin() + get_boundary(batch + 1)});
    for (auto rule = fleet.rules.lower_bound(get_boundary(batch));
         rule != fleet.rules.lower_bound(get_boundary(batch + 1)); ++rule) {
      *command.mutable_apply_vms()->add_rules() = rule->second;
    }
    cluster.execute(command);
    cluster.settle();
  }
}

}  // namespace qfence

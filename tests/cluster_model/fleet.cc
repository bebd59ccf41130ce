#include "cluster_model/fleet.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <random>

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

ClusterModel start_fleet(const Fleet& fleet, const PlacementStep& start_queued_vms) {
  ClusterModel cluster(fleet.hosts);
  const auto get_boundary = [&](std::ptrdiff_t batch) {
    return fleet.vms.begin() + std::ssize(fleet.vms) * batch / kBatchCount;
  };
  for (std::ptrdiff_t batch = 0; batch < kBatchCount; ++batch) {
    cluster.execute(make_apply_command({get_boundary(batch), get_boundary(batch + 1)}));
    start_queued_vms(cluster);
    cluster.run_agents();
  }
  return cluster;
}

}  // namespace qfence

#include "packing_bound.h"

#include <algorithm>
#include <numeric>
#include <vector>

#include "base/check.h"
#include "integer_program.h"

namespace qfence {
namespace {

// One variable for each size and host, and one for each size and priority.
int compute_class_bound(const ClusterState& state, std::uint32_t priority,
                        const ClassCounts& achieved) {
  std::map<Resources, ClassCounts> demand;
  for (const VmId id : state.list_vm_ids(VmState::kQueued)) {
    if (const Vm& vm = *state.find_vm(id); vm.spec->priority() >= priority) {
      ++demand[vm.get_size()][vm.spec->priority()];
    }
  }
  IntegerProgram program;
  std::map<Resources, LinearSum> unhosted_counts;
  std::map<std::uint32_t, LinearSum> negated_class_counts;
  std::int64_t memory_divisor = 0;  // No set of VMs can use the remainder of a host's memory.
  for (const auto& [size, counts] : demand) {
    memory_divisor = std::gcd(memory_divisor, size.memory_mib);
    for (const auto& [class_priority, count] : counts) {
      const int column = program.add_variable(count, class_priority == priority);
      unhosted_counts[size].add_term(column, 1);
      negated_class_counts[class_priority].add_term(column, -1);
    }
  }
  for (const Host& host : state.get_hosts()) {
    const Resources free = host.accepts_vms() ? host.get_free_resources() : Resources{};
    LinearSum memory;
    LinearSum vcpus;
    for (auto& [size, unhosted_count] : unhosted_counts) {
      if (size.fits_in(free)) {
        const int column = program.add_variable(
            std::min(free.memory_mib / size.memory_mib, free.vcpus / size.vcpus), false);
        unhosted_count.add_term(column, -1);
        memory.add_term(column, size.memory_mib);
        vcpus.add_term(column, size.vcpus);
      }
    }
    program.limit_sum(
        memory, free.memory_mib - free.memory_mib % std::max<std::int64_t>(memory_divisor, 1));
    program.limit_sum(vcpus, free.vcpus);
  }
  for (const auto& [size, unhosted_count] : unhosted_counts) {
    program.limit_sum(unhosted_count, 0);
  }
  for (const auto& [class_priority, negated_count] : negated_class_counts) {
    program.limit_sum(negated_count, -achieved.at(class_priority));
  }
  return program.compute_upper_bound();
}

}  // namespace

ClassCounts count_queued_vms(const ClusterState& state) {
  ClassCounts counts;
  for (const VmId id : state.list_vm_ids(VmState::kQueued)) {
    ++counts[state.find_vm(id)->spec->priority()];
  }
  return counts;
}

ClassCounts compute_packing_bound(const ClusterState& state, const ClassCounts& achieved) {
  ClassCounts bounds = count_queued_vms(state);
  for (auto& [priority, bound] : bounds) {
    if (achieved.at(priority) < bound) {
      bound = compute_class_bound(state, priority, achieved);
      QFENCE_CHECK(bound >= achieved.at(priority), "bound={} is below a feasible packing of {}",
                   bound, achieved.at(priority));
    }
  }
  return bounds;
}

}  // namespace qfence

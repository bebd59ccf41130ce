#include "core/placement/reserved_capacity.h"

#include <algorithm>
#include <deque>
#include <optional>
#include <ranges>

namespace qfence {
namespace {

// A VM is large if it needs more than this part of the average host.
constexpr std::int64_t kLargeVmDivisor = 4;

double get_slot_count(const Resources& free, const Resources& size) {
  return std::min(static_cast<double>(free.memory_mib) / static_cast<double>(size.memory_mib),
                  static_cast<double>(free.vcpus) / static_cast<double>(size.vcpus));
}

// The hosts that can hold `size` and reserve nothing yet. It refers to `hosts`.
class SlotCandidates {
 public:
  SlotCandidates(std::vector<ProblemHost>& hosts, const Resources& size) {
    for (ProblemHost& host : hosts) {
      if (host.reserved == Resources{} && size.fits_in(host.free)) {
        heap_.emplace_back(-get_slot_count(host.free, size), &host);
      }
    }
    std::ranges::make_heap(heap_, std::greater());
  }

  // The one with the most slots, if possible outside avoided_rack; null if none is left.
  ProblemHost* take_host(std::optional<std::uint32_t> avoided_rack) {
    while (!heap_.empty() && (skipped_.empty() || skipped_.front()->rack == avoided_rack)) {
      std::ranges::pop_heap(heap_, std::greater());
      ProblemHost* host = heap_.back().second;
      heap_.pop_back();
      if (host->rack != avoided_rack) {
        return host;
      }
      skipped_.push_back(host);
    }
    if (skipped_.empty()) {
      return nullptr;
    }
    ProblemHost* host = skipped_.front();
    skipped_.pop_front();
    return host;
  }

 private:
  std::vector<std::pair<double, ProblemHost*>> heap_;  // With the negated slot count.
  std::deque<ProblemHost*> skipped_;                   // All of one rack, and ahead of heap_.
};

}  // namespace

// Each large size gets slots for half of its VMs, and at least two in different racks, because one
// slot can fail together with the VM.
void reserve_capacity_for_large_vms(const ClusterState& state, Problem& problem) {
  Resources total_capacity;
  Resources spare;
  for (const ProblemHost& host : problem.hosts) {
    total_capacity += host.capacity;
    spare += host.free;
  }
  for (const Demand& demand : problem.demands) {
    spare -= demand.fits_alone ? demand.size : Resources{};
  }
  const std::int64_t factor = kLargeVmDivisor * std::ssize(problem.hosts);
  std::size_t remaining_count = (problem.hosts.size() + 1) / 2;
  std::optional<std::uint32_t> previous_rack;
  for (const auto& [size, vm_count] : *state.get_data().vm_counts_by_size | std::views::reverse) {
    if (Resources{factor * size.memory_mib, factor * size.vcpus}.fits_in(total_capacity) ||
        remaining_count == 0 || !size.fits_in(spare)) {
      continue;
    }
    SlotCandidates candidates(problem.hosts, size);
    for (std::size_t slot = 0; slot < std::max<std::size_t>(2, (vm_count + 1) / 2) &&
                               remaining_count > 0 && size.fits_in(spare);
         ++slot) {
      ProblemHost* host = candidates.take_host(previous_rack);
      if (host == nullptr) {
        break;
      }
      host->reserved = size;
      spare -= size;
      previous_rack = host->rack;
      --remaining_count;
    }
  }
}

}  // namespace qfence

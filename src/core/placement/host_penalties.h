#pragma once

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <cstdint>
#include <memory>
#include <unordered_map>
#include <vector>

#include "core/state/host.h"

namespace qfence {

struct ProblemHost {
  const Host* record = nullptr;
  std::uint32_t id = 0;    // The value of record->id.
  std::uint32_t rack = 0;  // Less than ClusterState::get_next_host_id().
  Resources capacity;
  Resources free;
  Resources reserved;  // The part of `free` that should remain for a large VM.
  std::uint32_t start_count = 0;
  double launch_seconds = 0;  // For each start. It is 0 for all hosts, or for none.
};

// A host or a rack.
struct FailureDomain {
  std::uint32_t id = 0;  // ProblemHost::id or ProblemHost::rack.
  bool is_rack = false;

  bool contains_host(const ProblemHost& host) const {
    return id == (is_rack ? host.rack : host.id);
  }
  bool operator==(const FailureDomain&) const = default;
};

// By host id. 0 is an ideal host, and a lower penalty outweighs load and starts.
using PenaltyTable = std::vector<int>;
inline constexpr int kProbationPenalty = 1;
inline constexpr int kUnmetPreferencePenalty = 1 << 10;
inline constexpr int kAvoidedHostPenalty = 1 << 24;
inline constexpr int kQuarantinePenalty = 1 << 25;
inline constexpr int kForbidden = 1 << 26;

// The penalties of one group. Most groups share their table and differ in a few forbidden domains,
// so that building them takes no time for each host.
struct HostPenalties {
  static constexpr std::size_t kMaxExclusionCount = 8;

  std::shared_ptr<const PenaltyTable> table;
  boost::container::static_vector<FailureDomain, kMaxExclusionCount> exclusions;

  int get_penalty(const ProblemHost& host) const {
    for (const FailureDomain& domain : exclusions) {
      if (domain.contains_host(host)) {
        return kForbidden;
      }
    }
    return (*table)[host.id];
  }
  bool permits_host(const ProblemHost& host) const { return get_penalty(host) != kForbidden; }
  bool operator==(const HostPenalties&) const = default;
};

// The sizes for which no host was found. An equally constrained, larger group has none either.
class FailedSizes {
 public:
  void add_failure(const HostPenalties& penalties, const Resources& size) {
    // Exclusions rarely repeat, so such an entry would only lengthen each lookup.
    if (penalties.exclusions.empty()) {
      sizes_[penalties.table.get()].push_back(size);
    }
  }
  bool implies_failure(const HostPenalties& penalties, const Resources& size) const {
    const auto entry = sizes_.find(penalties.table.get());
    return entry != sizes_.end() &&
           std::ranges::any_of(entry->second,
                               [&](const Resources& failed) { return failed.fits_in(size); });
  }

 private:
  std::unordered_map<const PenaltyTable*, std::vector<Resources>> sizes_;
};

}  // namespace qfence

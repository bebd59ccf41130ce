#pragma once

#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <unordered_set>

#include "core/state/rules/eligibility.h"

namespace qfence {

// Makes the HostRequirements of VMs equal if they differ only in offers that no host lacks, such as
// a directory for each VM. It refers to `state`.
class OfferFilter {
 public:
  explicit OfferFilter(const ClusterState& state) : state_(state) {}

  // find_ineligibility() returns the same for the result as for `requirements`.
  HostRequirements remove_universal_offers(HostRequirements requirements);

 private:
  bool may_be_missing(const std::string& offer);

  const ClusterState& state_;
  // Both are computed on first use.
  std::optional<std::unordered_set<std::string_view>> missing_offers_;
  std::map<std::string, bool, std::less<>> is_listed_by_kind_;
};

}  // namespace qfence

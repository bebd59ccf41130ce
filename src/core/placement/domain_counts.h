#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>
#include <cstdint>
#include <vector>

namespace qfence {

// A multiset of the hosts or racks of one rule. For a rule with few VMs, its size does not depend
// on the number of hosts.
class DomainCounts {
 public:
  DomainCounts() = default;
  // Each domain is less than domain_count. vm_count only selects the representation.
  DomainCounts(std::size_t domain_count, std::size_t vm_count)
      : counts_(vm_count > kMaxListedCount ? domain_count : 0) {}

  int get_count(std::uint32_t domain) const {
    return counts_.empty() ? static_cast<int>(std::ranges::count(domains_, domain))
                           : counts_[domain];
  }
  void add_domain(std::uint32_t domain, int count = 1) {
    if (counts_.empty()) {
      domains_.insert(domains_.end(), count, domain);
    } else {
      counts_[domain] += count;
    }
  }
  // Precondition: get_count(domain) > 0.
  void remove_domain(std::uint32_t domain) {
    if (counts_.empty()) {
      domains_.erase(std::ranges::find(domains_, domain));
    } else {
      --counts_[domain];
    }
  }

 private:
  static constexpr std::size_t kMaxListedCount = 16;

  std::vector<int> counts_;  // By domain. If it is empty, domains_ has the elements.
  boost::container::small_vector<std::uint32_t, 4> domains_;
};

}  // namespace qfence

#pragma once

#include <boost/container/small_vector.hpp>
#include <map>
#include <optional>
#include <vector>

#include "core/state/rules/offer_filter.h"
#include "core/state/rules/requirement_inputs.h"

namespace qfence {

// The hard constraints and the position of each VM, in a compact form. For a later state, it
// evaluates only the VMs whose records differ. Not thread-safe.
class VmConstraintCache {
 public:
  struct Entry {
    RequirementInputs inputs;  // Null for an id without a VM.
    HostId final_host;
    HostId host;
    HostId target_host;
    Resources size;
    Resources latest_size;
    bool has_ha = false;
    bool needs_limited_pool = false;
    std::uint32_t requirements_index = 0;
    std::span<const VmId> affinity_group;
    // Its anti-affinity and START_AFTER rules.
    boost::container::small_vector<const ResolvedRule*, 2> rules;
  };

  VmConstraintCache() = default;
  // Members refer to each other.
  VmConstraintCache(const VmConstraintCache&) = delete;
  VmConstraintCache& operator=(const VmConstraintCache&) = delete;
  VmConstraintCache(VmConstraintCache&&) = delete;
  VmConstraintCache& operator=(VmConstraintCache&&) = delete;
  ~VmConstraintCache() = default;

  // The entries then depend only on `state`, apart from the values of requirements_index.
  void update_entries(const ClusterState& state);
  // By VM id.
  const std::vector<Entry>& get_entries() const { return entries_; }
  const HostRequirements& get_requirements(std::uint32_t index) const {
    return *requirements_[index];
  }
  std::size_t count_requirements() const { return requirements_.size(); }

 private:
  Entry make_entry(const Vm& vm);
  bool is_pool_limited(const std::string& pool);

  // A record that it shares with a later state is unchanged, since this copy prevents a
  // modification.
  ClusterState state_;
  std::optional<OfferFilter> offer_filter_;
  std::vector<Entry> entries_;
  std::map<HostRequirements, std::uint32_t> requirements_indexes_;
  std::vector<const HostRequirements*> requirements_;
  std::map<std::string, bool> is_limited_by_pool_;
};

}  // namespace qfence

#include "core/state/rules/requirement_inputs.h"

#include <algorithm>

#include "core/state/datastores/storage_access.h"

namespace qfence {

bool share_requirement_inputs(const ClusterState& left, const ClusterState& right) {
  const auto is_same_host = [](const Host& first, const Host& second) {
    return first.id == second.id && first.spec == second.spec && &*first.offers == &*second.offers;
  };
  const auto is_same_datastore = [](const Datastore& first, const Datastore& second) {
    return &first == &second;
  };
  return &*left.get_data().metadata == &*right.get_data().metadata &&
         &left.get_rule_set() == &right.get_rule_set() &&
         std::ranges::equal(left.get_hosts(), right.get_hosts(), is_same_host) &&
         std::ranges::equal(get_datastores(left).datastores, get_datastores(right).datastores,
                            is_same_datastore);
}

}  // namespace qfence

#include "core/state/disks/local_storage.h"

#include "core/state/rules/eligibility.h"
#include "core/state/vm_lifecycle.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {

bool may_be_local_directory(const Host& host, std::string_view offer) {
  if (get_offer_kind(offer) != offer_kind::kDirectory || lacks_offer(*host.offers, offer)) {
    return false;
  }
  if (has_offer_entry(*host.offers, kLocalOfferPrefix, offer)) {
    return true;
  }
  if (has_offer_entry(*host.offers, kSharedOfferPrefix,
                      std::string(offer).append(kSingleDirectorySuffix))) {
    return false;
  }
  const std::string prefix = fmt::format("{}{} ", kSharedOfferPrefix, offer_kind::kDirectory);
  for (std::string_view path = offer.substr(std::min(offer.find('/'), offer.size())); !path.empty();
       path = path.substr(0, path.rfind('/'))) {
    if (has_offer_entry(*host.offers, prefix, path)) {
      return false;
    }
  }
  return true;
}

void release_unsafe_reservations(Transaction& transaction, HostId host) {
  const ClusterState& state = transaction.get_state();
  const auto ids = state.get_vm_ids(host);
  for (const VmId id : std::vector(ids.begin(), ids.end())) {
    if (const Vm& vm = *state.find_vm(id); state.has_feature_version(2) && vm.target_host == host &&
                                           vm.migration_phase == MigrationPhase::kNone &&
                                           may_boot_other_copy(state, vm, *state.find_host(host))) {
      transaction.update_vm(id, release_target);
    }
  }
}

std::vector<std::string> merge_local_offers(const ClusterState& state, HostId host,
                                            std::vector<std::string> offers) {
  const auto is_boot_id = [](const std::string& offer) {
    return get_offer_kind(offer) == offer_kind::kBootId;
  };
  if (state.has_feature_version(2) && std::ranges::none_of(offers, is_boot_id)) {
    std::ranges::copy_if(*state.find_host(host)->offers, std::back_inserter(offers),
                         [&](const std::string& offer) {
                           return is_boot_id(offer) || offer.starts_with(kLocalOfferPrefix) ||
                                  offer.starts_with(kSharedOfferPrefix);
                         });
  }
  return normalize_offers(std::move(offers));
}

}  // namespace qfence

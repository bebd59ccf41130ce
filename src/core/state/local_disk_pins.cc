#include "core/state/local_disk_pins.h"

#include "core/state/rules/eligibility.h"

namespace qfence {

void pin_local_disk(const ClusterState& state, Vm& vm) {
  if (!state.has_feature_version(2) || vm.state != VmState::kRunning) {
    return;
  }
  if (const auto disk = find_local_disk(state, vm, *state.find_host(vm.host))) {
    vm.local_disk.get_mutable() = *disk;
  }
}

void pin_local_disks(Transaction& transaction, HostId host) {
  for (const VmId id : transaction.get_state().get_vm_ids(host)) {
    pin_local_disk(transaction.get_state(), transaction.get_data().vms.get_mutable(id.get_value()));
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
                           return is_boot_id(offer) || offer.starts_with(kLocalOfferPrefix);
                         });
  }
  return normalize_offers(std::move(offers));
}

}  // namespace qfence

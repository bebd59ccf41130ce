#include "core/state/rules/offer_filter.h"

#include <algorithm>

namespace qfence {

HostRequirements OfferFilter::remove_universal_offers(HostRequirements requirements) {
  // A local disk is compared with each directory, also with one that the host has.
  if (requirements.local_directory.empty()) {
    std::erase_if(requirements.offers,
                  [&](const std::string& offer) { return !may_be_missing(offer); });
  }
  return requirements;
}

bool OfferFilter::may_be_missing(const std::string& offer) {
  if (!missing_offers_) {
    missing_offers_.emplace();
    for (const Host& host : state_.get_hosts()) {
      for (auto entry = std::ranges::lower_bound(*host.offers, kMissingOfferPrefix);
           entry != host.offers->end() && entry->starts_with(kMissingOfferPrefix); ++entry) {
        missing_offers_->insert(std::string_view(*entry).substr(kMissingOfferPrefix.size()));
      }
    }
  }
  const auto [kind, is_new] = is_listed_by_kind_.try_emplace(std::string(get_offer_kind(offer)));
  if (is_new) {
    kind->second = std::ranges::any_of(state_.get_hosts(), [&](const Host& host) {
      return has_offer_entry(*host.offers, "", kind->first);
    });
  }
  return kind->second || missing_offers_->contains(offer);
}

}  // namespace qfence

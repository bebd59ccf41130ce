#include "daemon/host/migration_probe.h"

#include <algorithm>

#include "daemon/host/drivers.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {

void MigrationProbe::set_uris(const std::vector<std::string>& uris) {
  std::erase_if(peers_,
                [&](const auto& peer) { return !std::ranges::binary_search(uris, peer.first); });
  for (const std::string& uri : uris) {
    peers_.try_emplace(uri);
  }
  peers_.erase(get_migration_uri(options_));
}

bool MigrationProbe::run_round(MonotonicTime now) {
  const auto output = probe_.take_result(now);
  if (const auto peer = peers_.find(probed_uri_); output && peer != peers_.end()) {
    peer->second.is_reachable = output->has_value();
  }
  if (probe_.is_due(now) && !peers_.empty()) {
    prefers_unreachable_ = !prefers_unreachable_;
    // Each host begins with its successor, so the first round of the cluster covers every host.
    const std::string own_uri = get_migration_uri(options_);
    auto& [uri, peer] = *std::ranges::min_element(peers_, {}, [&](const auto& entry) {
      return std::tuple(prefers_unreachable_ && entry.second.is_reachable, entry.second.probe_time,
                        entry.first < own_uri);
    });
    peer.probe_time = now;
    probed_uri_ = uri;
    probe_.start_run(now, make_libvirt_arguments(options_, "list-defined"), uri);
  }
  return output.has_value();
}

std::vector<std::string> MigrationProbe::list_offers() const {
  std::vector<std::string> offers = {
      fmt::format("{} {}", offer_kind::kMigrationUri, get_migration_uri(options_))};
  for (const auto& [uri, peer] : peers_) {
    if (!peer.is_reachable) {
      offers.push_back(fmt::format("{}{} {}", kMissingOfferPrefix, offer_kind::kMigrationUri, uri));
    }
  }
  return offers;
}

}  // namespace qfence

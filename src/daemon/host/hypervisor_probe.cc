#include "daemon/host/hypervisor_probe.h"

#include <fmt/ranges.h>

#include "daemon/host/drivers.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {
namespace {

// Omits the boot id, so that merge_local_offers() keeps the answers of the last complete listing.
std::vector<std::string> parse_partial_listing(const std::string& output) {
  std::vector<std::string> offers = parse_offers(output.substr(0, output.rfind('\n') + 1));
  std::erase_if(offers,
                [](const std::string& offer) { return !offer.starts_with(kSharedOfferPrefix); });
  return offers;
}

}  // namespace

void HypervisorProbe::run_round(MonotonicTime now) {
  if (options_.hypervisor != HypervisorKind::kLibvirt) {
    return;
  }
  if (const auto output = probe_.take_result(now)) {
    has_probe_failed_ = !output->has_value();
    failure_count_ = has_probe_failed_ ? failure_count_ : 0;
  }
  if (probe_.is_due(now)) {
    failure_count_ += has_probe_failed_ ? 1 : 0;
    probe_.start_run(now, make_libvirt_arguments(options_, "list-defined"), options_.libvirt_uri);
  }
  // The first report tells the cluster at once that it has a libvirt host.
  bool has_result = migration_probe_.run_round(now) || offers_.empty();
  if (const auto listing = offer_probe_.take_result(now)) {
    listed_offers_ = *listing ? parse_offers(**listing)
                              : parse_partial_listing(offer_probe_.get_partial_output());
    has_result = true;
  }
  if (offer_probe_.is_due(now)) {
    const OfferQueries queries = get_queries_();
    migration_probe_.set_uris(queries.migration_uris);
    std::vector<std::string> arguments = make_libvirt_arguments(options_, "list-offers");
    arguments.emplace_back("--queries=/proc/self/fd/0");
    arguments.push_back(fmt::format("--reserved-memory-mib={}", options_.reserved_memory_mib));
    offer_probe_.start_run(now, std::move(arguments), options_.libvirt_uri,
                           fmt::to_string(fmt::join(queries.offers, "\n")));
  }
  if (has_result) {
    offers_ = migration_probe_.list_offers();
    offers_.insert(offers_.end(), listed_offers_.begin(), listed_offers_.end());
    for (const std::string& address : options_.storage_addresses) {
      offers_.push_back(fmt::format("{} {}", offer_kind::kShard, address));
    }
    offers_ = normalize_offers(std::move(offers_));
  }
}

}  // namespace qfence

#include "daemon/host/hypervisor_probe.h"

#include "daemon/host/drivers.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {

void HypervisorProbe::run_round(MonotonicTime now) {
  constexpr Duration kProbeInterval = 10s;  // Also the timeout of a probe.
  if (options_.hypervisor != HypervisorKind::kLibvirt) {
    return;
  }
  const auto output = probe_ ? probe_->wait_for_output(0s) : std::nullopt;
  if (output && output->has_value()) {
    probe_.reset();
    failure_count_ = 0;
  }
  if (const auto listing = offer_probe_ ? offer_probe_->wait_for_output(0s) : std::nullopt) {
    offers_ = parse_offers(listing->value_or(""));
    offer_probe_.reset();
  }
  if (now >= next_probe_time_) {
    failure_count_ += probe_ ? 1 : 0;
    next_probe_time_ = now + kProbeInterval;
    probe_.emplace(make_libvirt_arguments(options_, "list-defined"));
    if (offer_probe_) {
      offers_.clear();
    }
    offer_probe_.emplace(make_libvirt_arguments(options_, "list-offers"));
  }
}

}  // namespace qfence

#pragma once

#include <functional>
#include <string>
#include <vector>

#include "daemon/host/host_runtime_options.h"
#include "daemon/host/migration_probe.h"
#include "daemon/host/periodic_probe.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {

// Decides whether libvirtd answers, and lists its offers. One failed probe is tolerated, because a
// restart of libvirtd causes one. No method blocks.
class HypervisorProbe {
 public:
  // `options` must outlive this object.
  explicit HypervisorProbe(const HostRuntimeOptions& options) : options_(options) {}

  void set_query_source(std::function<OfferQueries()> source) { get_queries_ = std::move(source); }
  // Ends the previous probe and starts the next, if that is due.
  void run_round(MonotonicTime now);
  bool is_responsive() const { return failure_count_ < 2; }
  // They restrict nothing before the first listing and after one that failed.
  const std::vector<std::string>& get_offers() const { return offers_; }

 private:
  const HostRuntimeOptions& options_;
  PeriodicProbe probe_;
  // Separate from probe_, because libvirtd may first start each emulator to learn its machine
  // types.
  PeriodicProbe offer_probe_{offer_kind::kBootId};
  std::vector<std::string> listed_offers_;
  std::vector<std::string> offers_;  // Also has those of migration_probe_.
  std::function<OfferQueries()> get_queries_ = [] { return OfferQueries(); };
  MigrationProbe migration_probe_{options_};
  bool has_probe_failed_ = false;  // Counts as a failure when the next probe is due.
  int failure_count_ = 0;          // Consecutive.
};

}  // namespace qfence

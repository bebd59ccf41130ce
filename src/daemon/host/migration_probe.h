#pragma once

#include <map>
#include <string>
#include <vector>

#include "daemon/host/host_runtime_options.h"
#include "daemon/host/periodic_probe.h"

namespace qfence {

// Connects to the other hosts' libvirtd, one at a time, as a live migration would. No method
// blocks.
class MigrationProbe {
 public:
  // `options` must outlive this object.
  explicit MigrationProbe(const HostRuntimeOptions& options) : options_(options) {}

  // Precondition: `uris` is ascending.
  void set_uris(const std::vector<std::string>& uris);
  // Returns whether a probe has ended.
  bool run_round(MonotonicTime now);
  // This host's own URI, and each one that it cannot reach.
  std::vector<std::string> list_offers() const;

 private:
  struct Peer {
    MonotonicTime probe_time;
    bool is_reachable = true;
  };

  const HostRuntimeOptions& options_;
  std::map<std::string, Peer> peers_;  // By URI.
  PeriodicProbe probe_;
  std::string probed_uri_;
  bool prefers_unreachable_ = false;  // Alternates, so that a repair shows soon in a large cluster.
};

}  // namespace qfence

#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/host_runtime.h"
#include "base/result.h"
#include "core/agent/instance_command.h"
#include "core/raft/last_persisted_state.h"
#include "daemon/host/host_runtime_options.h"
#include "formats/domain_xml/host_offers.h"

namespace qfence {

struct DetectedCapacity {
  std::uint64_t memory_mib = 0;
  std::uint32_t vcpus = 0;

  bool operator==(const DetectedCapacity&) const = default;
};

struct HypervisorReport {
  bool is_responsive = true;
  std::vector<std::string> offers;  // A result of normalize_offers().
  std::uint32_t link_mbit_s = 0;

  bool operator==(const HypervisorReport&) const = default;
};

// What changed since the previous output. Deliver the fields in the order of their declaration.
struct [[nodiscard]] HostRuntimeOutput {
  std::optional<DetectedCapacity> capacity;    // Precedes or accompanies the first kUnbound.
  std::optional<bool> is_storage_reachable;    // Initially true.
  std::optional<HypervisorReport> hypervisor;  // Set in the first output.
  // kStopping also stands for "no watchdog is connected" and "this host cannot run VMs".
  std::optional<WatchdogStatus> status;
  std::vector<InstanceReport>
      reports;                        // All known instances accompany a connection's first status.
  std::vector<std::string> warnings;  // For the daemon's log.
};

// The daemon's interface to its watchdog, hypervisor and storage. No method blocks, also when the
// watchdog is frozen or absent, and it reconnects by itself. Starts no thread. Not thread-safe.
class HostRuntime {
 public:
  // Fails only for invalid options. The watchdog need not be running.
  static Result<std::unique_ptr<HostRuntime>> create(const HostRuntimeOptions& options);
  virtual ~HostRuntime() = default;

  // The mark that an earlier daemon stored during the current run of the watchdog, as of create().
  virtual std::optional<LastPersistedRaftState> get_last_persisted_state() const = 0;
  // In effect on return. Costs one write to the watchdog's runtime directory.
  virtual void store_last_persisted_state(const LastPersistedRaftState& mark) = 0;

  virtual void send_policy(const WatchdogPolicy& policy) = 0;
  virtual void send_command(const InstanceCommand& command) = 0;
  // take_output() calls `source` once for each probe of libvirtd.
  virtual void set_offer_query_source(std::function<OfferQueries()> source) = 0;

  // A constant descriptor, owned by this object. Call take_output() whenever it becomes readable.
  virtual int get_poll_descriptor() const = 0;
  virtual HostRuntimeOutput take_output() = 0;
};

}  // namespace qfence

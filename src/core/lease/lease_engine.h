#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/lease/grant_record.h"
#include "core/lease/lease_report.h"
#include "core/lease/lease_view.h"
#include "core/lease/timers.h"

namespace qfence {

constexpr std::size_t kMaxLeaseDatagramBytes = 1200;

struct LeaseEngineOptions {
  HostId self;
  std::uint64_t random_seed = 0;  // Must differ in each run of a daemon: it identifies the run.
};

// Plaintext, to be sent to each recipient on all of its links. This host is never a recipient.
struct LeaseDatagram {
  std::vector<HostId> recipients;
  std::string bytes;  // At most kMaxLeaseDatagramBytes.
};

// Effects of the inputs since the previous output.
struct [[nodiscard]] LeaseOutput {
  bool has_record_changed = false;          // See LeaseEngine::get_record.
  std::optional<LeaseExtension> extension;  // For the watchdog.
  std::vector<LeaseDatagram> datagrams;
  // For the node. Set at once if `revocable`, `fenceable`, `silent` or the quorum changed or a
  // silent host returned, and otherwise about once in each renewal interval.
  std::shared_ptr<const LeaseReport> report;
};

// One host's part of the lease protocol: holder, grantor and, on the leader, suspicion and fence
// proof. Performs no I/O and reads no clock. Not thread-safe. After any number of inputs call
// take_output, and again at get_next_wakeup(). `now` never decreases.
//
// The caller has four safety obligations:
// - The previous daemon of this host has exited before the engine is constructed.
// - `now` is read after a datagram is received, and before the output's datagrams are sent.
// - The node publishes a view before it sends the peer messages of the same output, and a published
//   view is handled before any datagram that is received later.
// - If has_record_changed, get_record() is stored, or the stored record is destroyed, before the
//   output's extension and datagrams are sent.
class LeaseEngine {
 public:
  // The engine is idle until its first view. `record` is the one that this host's previous daemon
  // stored last since the kernel booted, or empty.
  LeaseEngine(const LeaseEngineOptions& options, MonotonicTime now, GrantRecord record = {});
  LeaseEngine(LeaseEngine&&) noexcept;
  LeaseEngine& operator=(LeaseEngine&&) noexcept;
  ~LeaseEngine();

  // Starts to renew with the voters of the record, if it has any, and grants nothing. That is as
  // safe as a log that lags. Call it before the first view.
  void resume_renewals(const WatchdogStatus& watchdog, MonotonicTime now);
  // Views arrive in order; intermediate ones may be skipped. O(hosts).
  void handle_view(std::shared_ptr<const LeaseView> view, MonotonicTime now);
  // Both affect the next renewal, and need no take_output.
  // Bit i is clear if the peer's packets arrive only on other links than i. Call it before each
  // handle_datagram: a collector and a host may exchange no further packet for a minute.
  void set_link_mask(HostId peer, std::uint8_t link_mask);
  void set_applied_index(LogIndex applied_index);
  // `from` is authenticated. Ignores malformed bytes. Datagrams may be lost, duplicated, delayed
  // and reordered.
  void handle_datagram(HostId from, std::string_view bytes, MonotonicTime now);

  LeaseOutput take_output(MonotonicTime now);
  // Valid after take_output.
  MonotonicTime get_next_wakeup() const;
  const GrantRecord& get_record() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace qfence

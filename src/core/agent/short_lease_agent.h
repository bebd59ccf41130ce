#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "core/state/cluster_state.h"

namespace qfence {

struct ShortLeaseOutput {
  ShortLeasePolicy policy;
  std::optional<cluster_pb::Command> command;  // What the committed state does not reflect yet.
  // These need a store that the generation in force lacks, so their launches wait for its end.
  std::set<VmId> deferred_vms;
  MonotonicTime next_wakeup = MonotonicTime::max();
};

// Keeps the short lease of this host's watchdog and its record in the committed state in agreement.
// Level-triggered: the watchdog owns the generation, so a restarted daemon proposes the same.
class ShortLeaseAgent {
 public:
  // After this many generations that a fault has ended, one may begin per kGenerationInterval.
  static constexpr int kGenerationBurst = 12;
  static constexpr Duration kGenerationInterval = 30s;
  // A cause is reported once it has lasted kReportDelay, and replaced after kReportInterval.
  static constexpr Duration kReportDelay = 5s;
  static constexpr Duration kReportInterval = 30s;
  // A failing store that no guest uses is replaced by another one after this time.
  static constexpr Duration kUnusedStoreTimeout = 5s;

  explicit ShortLeaseAgent(std::uint32_t shard_count) : shard_count_(shard_count) {}

  // `status` is null unless the watchdog is bound to host.incarnation.
  ShortLeaseOutput take_output(const ClusterState& state, const Host& host,
                               const ShortLeaseStatus* status, MonotonicTime now);

 private:
  using Stores = std::vector<SlotStoreId>;  // Ascending.
  struct Round;

  Stores list_shards() const;
  Stores list_vm_stores(const ClusterState& state, const Vm& vm) const;
  Stores select_stores(Round& round);
  Stores select_unused_stores(Round& round);
  void count_ended_generation(const Round& round, const Stores& stores);
  void report_cause(Round& round, const std::optional<cluster_pb::LongLeaseCause>& cause);
  void defer_launches(Round& round) const;

  std::uint32_t shard_count_;
  Incarnation incarnation_;
  Stores selected_stores_;
  std::optional<MonotonicTime> store_failure_time_;
  SlotGeneration counted_generation_;
  MonotonicTime refill_end_time_;  // When the whole kGenerationBurst is available again.
  cluster_pb::LongLeaseCause::Kind committed_cause_ = cluster_pb::LongLeaseCause::NONE;
  std::optional<MonotonicTime> report_time_;
};

}  // namespace qfence

#pragma once

#include <functional>

#include "base/instrumentation.h"
#include "core/raft/raft_io.h"

namespace qfence {

// Counts distinct voters toward the two quorums. Elections and commits use the same ones.
class QuorumTally {
 public:
  // With accepts_bare_majority, unverified disks count as verified.
  QuorumTally(std::size_t voter_count, bool accepts_bare_majority)
      : voter_count_(voter_count), accepts_bare_majority_(accepts_bare_majority) {}

  void add_voter(DiskTrust trust) {
    // With two voters, the other voter's disk is the only copy that can ever exist.
    const bool is_usable = trust != DiskTrust::kIncomplete ||
                           (accepts_bare_majority_ && voter_count_ == 2) ||
                           QFENCE_MUTANT("raft_count_empty_disk");
    if (is_usable) {
      ++usable_count_;
      verified_count_ += trust == DiskTrust::kVerified || accepts_bare_majority_ ? 1 : 0;
    }
  }

  // A voter that is being added counts toward the majority, but never toward the cold quorum.
  void add_joining_voter() { ++verified_count_; }

  std::size_t get_usable_count() const { return usable_count_; }
  std::size_t get_majority_size() const { return voter_count_ / 2 + 1; }
  std::size_t get_cold_quorum_size() const {
    return accepts_bare_majority_ || QFENCE_MUTANT("raft_cold_start_with_bare_majority")
               ? get_majority_size()
               : (3 * voter_count_ + 3) / 4;
  }
  bool has_majority() const { return verified_count_ >= get_majority_size(); }
  bool has_cold_quorum() const { return usable_count_ >= get_cold_quorum_size(); }
  bool has_any_quorum() const { return has_majority() || has_cold_quorum(); }

 private:
  std::size_t voter_count_;
  bool accepts_bare_majority_;
  std::size_t usable_count_ = 0;
  std::size_t verified_count_ = 0;
};

// What `voters` lack for a quorum, if restarted voters are among the causes. `find_trust` returns
// nothing for a voter that does not answer. `tally` is empty.
std::optional<ColdStartStatus> diagnose_cold_start(
    const std::vector<HostId>& voters, QuorumTally tally,
    const std::function<std::optional<DiskTrust>(HostId)>& find_trust);

}  // namespace qfence

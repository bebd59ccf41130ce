#pragma once

#include <functional>

#include "core/raft/raft_io.h"

namespace qfence {

// What a voter reports about its disk in each message.
struct DiskStatus {
  DiskTrust trust = DiskTrust::kIncomplete;
  bool is_copy = false;              // Unverified, and restored from a file copy.
  bool trusts_intact_disks = false;  // In the voter's latest configuration.
};

// Two thirds, rounded up, and enough to tolerate one stale disk; at most all voters.
constexpr std::size_t compute_cold_quorum_size(std::size_t voter_count) {
  return std::min(voter_count, std::max((2 * voter_count + 2) / 3, (voter_count + 1) / 2 + 1));
}

struct QuorumRules {
  bool accepts_bare_majority = false;  // Unverified disks count as verified.
  bool trusts_intact_disks = false;    // In the counting host's latest configuration.
  // The voter count before a removal that is not known to be committed. Without its cold quorum, a
  // rolled-back voter could commit the removal of the leader that it has elected and forgotten.
  std::size_t previous_voter_count = 0;
};

// Counts distinct voters toward the two quorums. Elections and commits use the same ones.
class QuorumCounter {
 public:
  explicit QuorumCounter(std::size_t voter_count, QuorumRules rules = {})
      : voter_count_(voter_count), rules_(rules) {}

  void add_voter(DiskStatus disk) {
    ++present_count_;
    // With two voters, the other voter's disk is the only copy that can ever exist.
    const bool is_usable =
        disk.trust != DiskTrust::kIncomplete || (rules_.accepts_bare_majority && voter_count_ == 2);
    if (!is_usable) {
      return;
    }
    const bool is_verified = disk.trust == DiskTrust::kVerified || rules_.accepts_bare_majority;
    if (disk.is_copy && !is_verified) {
      ++copy_count_;
      return;
    }
    ++intact_count_;
    verified_count_ += is_verified ? 1 : 0;
    trusting_count_ += disk.trusts_intact_disks && rules_.trusts_intact_disks ? 1 : 0;
  }

  // A voter that is being added counts toward the majority, and with an intact disk toward the cold
  // quorum.
  void add_joining_voter(DiskStatus disk) {
    ++verified_count_;
    intact_count_ += disk.trust != DiskTrust::kIncomplete && !disk.is_copy ? 1 : 0;
  }

  // Copies count only up to the tolerated number of stale disks, so the other disks of a cold
  // quorum intersect every majority. After a change of the voters that the copies predate, half of
  // these voters can be a majority. While one is absent, the other disks must therefore exceed
  // half.
  std::size_t get_usable_count() const {
    const bool may_miss_change = 2 * intact_count_ == voter_count_ && present_count_ < voter_count_;
    return intact_count_ +
           (may_miss_change ? 0 : std::min(copy_count_, get_tolerated_stale_count()));
  }
  std::size_t get_majority_size() const { return voter_count_ / 2 + 1; }
  std::size_t get_cold_quorum_size() const {
    return rules_.accepts_bare_majority
               ? get_majority_size()
               : compute_cold_quorum_size(std::max(voter_count_, rules_.previous_voter_count));
  }
  std::size_t get_tolerated_stale_count() const {
    return std::max(get_majority_size() + compute_cold_quorum_size(voter_count_),
                    voter_count_ + 1) -
           voter_count_ - 1;
  }
  bool has_majority() const { return verified_count_ >= get_majority_size(); }
  bool has_cold_quorum() const {
    return get_usable_count() >= get_cold_quorum_size() || trusting_count_ >= get_majority_size();
  }
  bool has_any_quorum() const { return has_majority() || has_cold_quorum(); }

 private:
  std::size_t voter_count_;
  QuorumRules rules_;
  std::size_t intact_count_ = 0;  // Usable, and not known to be a copy.
  std::size_t copy_count_ = 0;
  std::size_t present_count_ = 0;
  std::size_t verified_count_ = 0;
  std::size_t trusting_count_ = 0;
};

inline DiskStatus decode_disk_status(const raft_pb::Message& response) {
  return {static_cast<DiskTrust>(response.trust()), response.is_disk_copy(),
          response.trusts_intact_disks()};
}

// What `voters` lack for a quorum, if restarted voters are among the causes. `find_disk` returns
// nothing for a voter that does not answer. `counter` is empty.
std::optional<ColdStartStatus> diagnose_cold_start(
    const std::vector<HostId>& voters, QuorumCounter counter,
    const std::function<std::optional<DiskStatus>(HostId)>& find_disk);

}  // namespace qfence

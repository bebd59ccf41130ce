#pragma once

#include <map>

#include "core/lease/context.h"
#include "core/lease/host_table.h"

namespace qfence {

// Derives, from the voters' reports, a time by which a revoked incarnation's deadline has passed.
//
// Every lease rests on a majority of some committed configuration, and one that rests only on
// configurations before C was requested before C was committed (see LeaseHolder). Voters change one
// at a time, so reports from a majority of C intersect each majority of C and of its predecessor.
// The proof therefore needs a majority of the current configuration and, for each earlier one,
// either a majority of it or the passing of one lease since its commit.
//
// The same argument bounds the send time of the incarnation's last granted renewal, from which its
// short lease counts: grant times take the role of expiries, and the commit that of its lease.
class FenceProver {
 public:
  explicit FenceProver(const LeaseContext& context) : context_(context) {}

  void handle_view(MonotonicTime now);
  // Reports stay true forever, so their order and age do not matter.
  void handle_report(HostId voter, const lease_pb::VoterReport& report, MonotonicTime now);
  // Accounts for the views and reports since the previous call. O(revoked hosts * voters).
  void update_fence_times();

  // Bounds the leases that were requested before the newest known configuration was committed.
  MonotonicTime get_older_lease_expiry() const { return history_.back().older_leases.expiry; }
  std::vector<FenceableIncarnation> find_fenceable(MonotonicTime now) const;
  // The earliest fence time, or start of its lookahead, after `now`.
  MonotonicTime find_next_fence_time(MonotonicTime now) const;
  std::size_t count_proofs() const { return proofs_.size(); }

 private:
  // Upper bounds for a set of grants.
  struct GrantBounds {
    MonotonicTime expiry = kDistantFuture;
    MonotonicTime send_time = kDistantFuture;  // Of the renewals that they answered.

    // Returns whether either bound decreased.
    bool lower_bounds(const GrantBounds& other);
  };
  struct ConditionalExpiry {
    LogIndex revoke_index;
    Term revoke_term;
    GrantBounds bounds;
  };
  struct Proof {
    Incarnation incarnation;
    HostTable<GrantBounds> grants;                             // By voter.
    std::map<HostId, ConditionalExpiry> conditional_expiries;  // By voter.
    MonotonicTime final_deadline = kDistantFuture;
    MonotonicTime fence_time = kDistantFuture;
    MonotonicTime send_time = kDistantFuture;  // Bounds that of every majority-granted renewal.
    bool is_outdated = true;
  };
  struct CommittedConfiguration {
    LeaseConfiguration configuration;
    GrantBounds older_leases;  // Those requested before its commit.
  };

  bool is_unfenced(HostId host, Incarnation incarnation) const;
  void record_configuration(MonotonicTime now);
  void resolve_conditional_expiries(HostId host, Proof& proof) const;
  // The bound of `field` over every lease of the incarnation.
  MonotonicTime find_bound(const Proof& proof, MonotonicTime GrantBounds::* field) const;
  MonotonicTime find_deadline_bound(const Proof& proof) const;
  // kDistantFuture unless `host` is marked, and its short lease ends before proof.fence_time.
  MonotonicTime get_early_fence_time(HostId host, const Proof& proof) const;

  const LeaseContext& context_;
  std::map<HostId, Proof> proofs_;
  std::vector<CommittedConfiguration> history_;  // The current configuration is the last.
  // Bounds the leases of the configurations that history_ does not cover.
  GrantBounds uncovered_leases_{kDistantPast, kDistantPast};
};

}  // namespace qfence

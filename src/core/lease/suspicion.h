#pragma once

#include <map>

#include "core/lease/context.h"
#include "core/lease/host_table.h"
#include "core/lease/peer_health.h"
#include "core/lease/voter_contact.h"

namespace qfence {

// The leader's decision which incarnations to revoke. Only availability depends on it: a wrong
// revocation stops a healthy host's VMs, but cannot cause a second writer.
class SuspicionTable {
 public:
  SuspicionTable(const LeaseContext& context, const VoterContact& contact, const PeerHealth& peers)
      : context_(context), contact_(contact), peers_(peers) {}

  void handle_report(HostId voter, const lease_pb::VoterReport& report, MonotonicTime now);
  // Also discards obsolete records. O(suspected hosts * voters).
  std::vector<RevocableIncarnation> find_revocable(MonotonicTime now);
  // Call after find_revocable.
  std::vector<SilentIncarnation> find_silent(MonotonicTime now) const;
  std::size_t count_suspects() const { return suspects_.size(); }

 private:
  struct Report {
    MonotonicTime time = kDistantPast;  // Also once it is retracted.
    bool is_silence = false;  // If so, it never counts toward a revocation without a mark.
  };
  struct Suspect {
    Incarnation incarnation;
    bool is_abandoned = false;
    MonotonicTime last_report_time;
    HostTable<Report> reports;  // By voter.
  };
  struct ReportPosition {
    std::uint64_t run_id = 0;
    std::uint64_t sequence = 0;
  };

  bool is_active(HostId host, Incarnation incarnation) const;
  Duration get_report_lifetime() const;
  bool has_majority(const Suspect& suspect, bool is_silence, MonotonicTime now) const;
  bool has_lost_lease(HostId host, const Suspect& suspect, MonotonicTime now) const;

  const LeaseContext& context_;
  const VoterContact& contact_;
  const PeerHealth& peers_;
  std::map<HostId, Suspect> suspects_;
  HostTable<ReportPosition> positions_;  // Of each voter's newest report.
};

}  // namespace qfence

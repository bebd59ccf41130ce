#pragma once

#include "core/lease/fence_proof.h"
#include "core/lease/grantor.h"
#include "core/lease/holder.h"
#include "core/lease/renewal_times.h"
#include "core/lease/service_links.h"
#include "core/lease/suspicion.h"

namespace qfence {

// Evaluates the voters' reports, and decides when the node gets a new LeaseReport.
class LeaseReportPublisher {
 public:
  LeaseReportPublisher(LeaseContext& context, const VoterContact& contact, const PeerHealth& peers,
                       const LeaseHolder& holder, const LeaseGrantor& grantor)
      : context_(context), contact_(contact), peers_(peers), holder_(holder), grantor_(grantor) {}

  void handle_view(MonotonicTime now);
  void handle_voter_report(HostId voter, const lease_pb::VoterReport& report, MonotonicTime now);
  void handle_stall_heartbeat(HostId leader, MonotonicTime now) {
    stall_heartbeat_ = {leader, now};
    is_report_due_ = true;
  }
  void set_path_samples(std::vector<PathSample> samples) {
    path_samples_ = std::move(samples);
    is_report_due_ = true;
  }
  // Null if no report is due. Periodic reports accompany a renewal, so they need no extra wakeup.
  std::shared_ptr<const LeaseReport> take_report(bool has_sent_renewal, MonotonicTime now);
  MonotonicTime get_next_wakeup() const;
  MonotonicTime get_older_lease_expiry() const { return prover_.get_older_lease_expiry(); }

 private:
  // Returns true if revocable_, silent_ or fenceable_ changed.
  bool update_decisions(MonotonicTime now);
  MonotonicTime get_return_report_time() const;
  Duration get_contact_timeout() const;
  std::size_t count_reached_voters(MonotonicTime now) const;
  std::shared_ptr<const LeaseReport> build_report(MonotonicTime now);

  LeaseContext& context_;
  const VoterContact& contact_;
  const PeerHealth& peers_;
  const LeaseHolder& holder_;
  const LeaseGrantor& grantor_;
  SuspicionTable suspicions_{context_, contact_, peers_};
  FenceProver prover_{context_};
  RenewalTimes renewal_times_{context_};
  ServiceLinkTimers service_links_{context_, peers_};

  std::vector<RevocableIncarnation> revocable_;
  std::vector<FenceableIncarnation> fenceable_;
  std::vector<SilentIncarnation> silent_;
  StallHeartbeat stall_heartbeat_;
  std::vector<PathSample> path_samples_;
  bool is_report_due_ = false;
  bool has_quorum_ = false;
  std::uint64_t reported_return_count_ = 0;
  MonotonicTime report_time_ = kDistantPast;
  MonotonicTime last_evaluation_time_ = kDistantPast;
  MonotonicTime next_evaluation_time_ = kDistantFuture;
  MonotonicTime next_fence_time_ = kDistantFuture;
};

}  // namespace qfence

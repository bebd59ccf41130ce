#pragma once

#include "core/lease/aggregation/aggregation.h"
#include "core/lease/context.h"
#include "core/lease/holder.h"
#include "core/lease/peer_health.h"
#include "core/lease/service_links.h"
#include "core/lease/voter_contact.h"

namespace qfence {

// Decides when this host sends a renewal, and to whom.
class RenewalSender {
 public:
  RenewalSender(LeaseContext& context, LeaseHolder& holder, const VoterContact& contact,
                const PeerHealth& peers, Aggregation& aggregation)
      : context_(context),
        holder_(holder),
        contact_(contact),
        peers_(peers),
        aggregation_(aggregation) {}

  void handle_view(const LeaseView& previous, MonotonicTime now);
  void request_renewal(MonotonicTime now) { due_time_ = now; }
  void record_peer_datagram(HostId from, const lease_pb::Datagram& datagram, MonotonicTime now);
  ServiceLinkMonitor& get_service_link_monitor() { return service_links_; }
  // Cancels a retry that the new deadline makes unnecessary.
  void record_extension(MonotonicTime now);
  // Sends a renewal if one is due, and returns its main recipients: the voters or the collectors.
  std::vector<HostId> send_due_renewal(MonotonicTime now);
  MonotonicTime get_next_wakeup() const;

 private:
  Duration get_regular_interval() const;
  Duration choose_interval(MonotonicTime now) const;
  MonotonicTime choose_due_time(MonotonicTime now) const;
  MonotonicTime get_overdue_time() const;
  bool lacks_quorum(MonotonicTime now) const;
  bool may_be_send_only(MonotonicTime now) const;
  RenewalUrgency get_urgency(bool is_broadcast_fallback, MonotonicTime now) const;
  std::vector<HostId> select_voters(MonotonicTime now);
  void fill_health(lease_pb::HostHealth& health, MonotonicTime now);

  LeaseContext& context_;
  LeaseHolder& holder_;
  const VoterContact& contact_;
  const PeerHealth& peers_;
  Aggregation& aggregation_;
  ServiceLinkMonitor service_links_{context_};

  MonotonicTime broadcast_time_ = kDistantPast;  // Of the last renewal to all voters.
  bool has_peer_contact_ = false;                // Since broadcast_time_.
  bool is_broadcast_deferred_ = false;
  std::uint32_t sample_step_ = static_cast<std::uint32_t>(context_.options.random_seed);
  MonotonicTime send_time_ = kDistantPast;
  MonotonicTime due_time_ = kDistantPast;
  MonotonicTime slow_renewal_time_ = kDistantPast;
  bool has_announced_lease_ = false;
  bool has_announced_quorum_ = false;
  bool has_announced_send_only_ = false;
};

}  // namespace qfence

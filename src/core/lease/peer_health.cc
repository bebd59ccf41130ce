#include "core/lease/peer_health.h"

#include "base/instrumentation.h"

namespace qfence {
namespace {

// The divisor is the largest encoded size of one host id.
constexpr std::size_t kMaxQueryHosts = kLeasePayloadBytes / 3;
constexpr std::size_t kMaxReplyEntryBytes = 72;
constexpr std::size_t kMaxReplyEntries = 23;  // At their usual size, they fit in one datagram.
// The time for a host to learn of its join, which a congested log stream can delay regardless of
// the lease length. A failure, this timeout and the fence take 106 s at the default lease.
constexpr Duration kJoinTimeout = 60s;

}  // namespace

// A host that just joined is not silent.
void PeerHealth::handle_view(const LeaseView& previous, MonotonicTime now) {
  const LeaseView& view = *context_.view;
  for (HostId host{1}; host.get_value() < view.hosts.size(); host = host.get_next()) {
    if (previous.get_host(host).may_be_disarmed && !view.get_host(host).may_be_disarmed) {
      announcements_[host].arm_time = now;
    }
    if (view.get_host(host).state == IncarnationState::kActive &&
        view.get_host(host).incarnation != previous.get_host(host).incarnation) {
      Peer& peer = peers_[host];
      peer.holds_lease = claims_lease(host, now);
      peer.has_heartbeat &= !is_stale(host, now);
      announcements_[host].join_time = now;
      peer.contact_time = now;
      raise_alive_time(peer, now, now);
    }
  }
}

// It counts from start_time at the earliest, because the view may be stale.
Duration PeerHealth::get_silence(const Peer& peer, MonotonicTime now) const {
  return now - std::max(peer.alive_time, context_.start_time);
}

bool PeerHealth::is_unreachable(const Peer& peer, MonotonicTime now) const {
  return get_silence(peer, now) >= context_.timers.unreachable_timeout;
}

bool PeerHealth::is_stale(HostId host, MonotonicTime now) const {
  return now - peers_.get_value(host).alive_time >= context_.timers.unreachable_timeout;
}

void PeerHealth::raise_alive_time(Peer& peer, MonotonicTime alive_time, MonotonicTime now) {
  const bool was_unreachable = is_unreachable(peer, now);
  peer.alive_time = std::max(peer.alive_time, alive_time);
  return_count_ += was_unreachable && !is_unreachable(peer, now) ? 1 : 0;
}

void PeerHealth::detect_stall(MonotonicTime now) {
  if (now - std::exchange(activity_time_, now) > 2 * context_.timers.renewal_interval) {
    backlog_end_time_ = now + context_.timers.retry_interval;
    for (const HostId voter : context_.all_voters) {
      peers_[voter].has_heartbeat = false;
    }
  }
}

void PeerHealth::record_heartbeat(HostId host, bool holds_lease, MonotonicTime time,
                                  Duration delay) {
  Peer& peer = peers_[host];
  peer.contact.record_arrival(time, context_.timers.silence_timeout);
  // A burst of delayed renewals after a gap proves only that the host was alive when it sent them.
  // The correction decreases while renewals keep arriving, so that a slow path is not silence.
  const Duration correction = std::min(delay, context_.timers.lease) - peer.contact.get_duration();
  raise_alive_time(peer, time - std::max<Duration>(correction, 0s), time);
  peer.has_heartbeat |= !may_be_backlog(time) && !is_stale(host, time);
  peer.direct_contact_time = std::max(peer.direct_contact_time, time);
  if (time >= peer.contact_time) {
    peer.contact_time = time;
    peer.holds_lease = holds_lease;
  }
}

void PeerHealth::record_health(HostId host, const lease_pb::HostHealth& health, MonotonicTime time,
                               Duration delay) {
  record_heartbeat(host, health.holds_lease(), time, delay);
  Announcement& announcement = announcements_[host];
  if (time < announcement.health_time) {
    return;
  }
  announcement.health_time = time;
  if (host == context_.view->leader) {
    leader_delay_ = delay;
  }
  announcement.health = health;
  peers_[host].has_health = true;
  // Unknown fields would make a relayed entry arbitrarily large.
  if (!health.GetReflection()->GetUnknownFields(health).empty()) {
    announcement.health.DiscardUnknownFields();
  }
  const bool awaits_incarnation =
      health.pending_join_token() != 0 &&
      health.pending_join_token() == context_.view->get_host(host).join_token &&
      time - announcement.join_time < kJoinTimeout;
  if ((awaits_incarnation || health.awaits_first_lease()) && !health.lacks_quorum()) {
    announcement.joining_announcement_time = time;
  }
}

bool PeerHealth::was_joining_since(HostId host, MonotonicTime time) const {
  return announcements_.get_value(host).joining_announcement_time > time;
}

const lease_pb::HostHealth* PeerHealth::find_health(HostId host, MonotonicTime now) const {
  const Announcement& announcement = announcements_.get_value(host);
  return now - announcement.health_time < context_.timers.silence_timeout ? &announcement.health
                                                                          : nullptr;
}

bool PeerHealth::has_recent_health(HostId host, MonotonicTime now) const {
  return now - announcements_.get_value(host).health_time < 2 * context_.timers.renewal_interval;
}

void PeerHealth::truncate_hosts(std::vector<HostId>& hosts, std::size_t limit) {
  if (hosts.size() > limit) {
    std::ranges::rotate(hosts,
                        hosts.begin() + static_cast<std::ptrdiff_t>(random_() % hosts.size()));
    hosts.resize(limit);
  }
}

void PeerHealth::send_query(const std::vector<HostId>& recipients, MonotonicTime now) {
  std::vector<HostId> hosts;
  for (const HostId host : context_.view->committed.voters) {
    if (!has_recent_health(host, now)) {
      hosts.push_back(host);
    }
  }
  if (hosts.empty()) {
    return;
  }
  truncate_hosts(hosts, kMaxQueryHosts);
  lease_pb::Datagram datagram;
  for (const HostId host : hosts) {
    datagram.mutable_health_query()->add_hosts(static_cast<std::uint32_t>(host.get_value()));
  }
  // With aggregated rounds, `recipients` are only the collectors. Nothing but its silence at every
  // voter protects a host that may be disarmed from a mistaken confirmation of its power-off.
  const bool asks_all_voters =
      context_.uses_aggregated_rounds() && std::ranges::any_of(hosts, [&](HostId host) {
        return context_.view->get_host(host).may_be_disarmed &&
               now - peers_.get_value(host).direct_contact_time >=
                   context_.timers.unreachable_timeout / 2;
      });
  context_.send_datagram(asks_all_voters ? context_.all_voters : recipients, std::move(datagram));
}

bool PeerHealth::may_relay_health(HostId host, MonotonicTime now) const {
  return has_recent_health(host, now) && !is_stale(host, now) &&
         !may_be_backlog(announcements_.get_value(host).health_time);
}

void PeerHealth::handle_query(HostId from, const lease_pb::HealthQuery& query, MonotonicTime now) {
  std::vector<HostId> hosts(query.hosts().begin(), query.hosts().end());
  std::erase_if(hosts, [&](HostId host) { return !may_relay_health(host, now); });
  truncate_hosts(hosts, kMaxReplyEntries);
  send_health(from, hosts, now);
}

void PeerHealth::send_health(HostId recipient, const std::vector<HostId>& hosts,
                             MonotonicTime now) {
  for (auto next = hosts.begin(); next != hosts.end();) {
    lease_pb::Datagram datagram;
    for (std::size_t size = 0;
         next != hosts.end() && size + kMaxReplyEntryBytes <= kLeasePayloadBytes; ++next) {
      if (may_relay_health(*next, now)) {
        const Announcement& announcement = announcements_.get_value(*next);
        lease_pb::HealthReply::Entry& entry = *datagram.mutable_health_reply()->add_entries();
        entry.set_host(static_cast<std::uint32_t>(next->get_value()));
        entry.set_age_ms(encode_milliseconds(now - announcement.health_time));
        *entry.mutable_health() = announcement.health;
        size += entry.ByteSizeLong() + kFieldHeaderBytes;
      }
    }
    if (datagram.has_health_reply()) {
      context_.send_datagram({recipient}, std::move(datagram));
    }
  }
}

void PeerHealth::handle_reply(const lease_pb::HealthReply& reply, MonotonicTime now,
                              Duration delay) {
  QFENCE_PROBE("lease_health_relayed");
  for (const lease_pb::HealthReply::Entry& entry : reply.entries()) {
    if (entry.host() < context_.view->hosts.size()) {
      const HostId host(entry.host());
      const MonotonicTime direct_contact_time = peers_[host].direct_contact_time;
      record_health(host, entry.health(), now - from_milliseconds(entry.age_ms()), delay);
      peers_[host].direct_contact_time = direct_contact_time;
    }
  }
}

bool PeerHealth::claims_lease(HostId host, MonotonicTime now) const {
  const Peer& peer = peers_.get_value(host);
  return peer.holds_lease && now - peer.contact_time < 2 * context_.timers.renewal_interval;
}

std::size_t PeerHealth::count_contacts_since(MonotonicTime time) const {
  return std::ranges::count_if(context_.view->committed.voters, [&](HostId voter) {
    return peers_.get_value(voter).contact_time >= time;
  });
}

std::size_t PeerHealth::count_direct_contacts_since(MonotonicTime time) const {
  return std::ranges::count_if(context_.view->committed.voters, [&](HostId voter) {
    return peers_.get_value(voter).direct_contact_time >= time;
  });
}

LeaseHostReport PeerHealth::build_host_report(HostId host, MonotonicTime now) const {
  const Peer& peer = peers_.get_value(host);
  const bool is_joining =
      was_joining_since(host, peer.contact_time - context_.timers.renewal_interval);
  LeaseHostReport report{.silence = get_silence(peer, now),
                         .is_unreachable = is_unreachable(peer, now),
                         .is_presumed_alive = !peer.has_heartbeat,
                         .lacks_lease = peer.has_heartbeat && !peer.holds_lease && !is_joining};
  if (!peer.has_health) {
    return report;
  }
  const Announcement& announcement = announcements_.get_value(host);
  const lease_pb::HostHealth& health = announcement.health;
  const Duration age_at_contact = peer.contact_time - announcement.health_time;
  report.lacks_quorum = health.lacks_quorum() && age_at_contact < context_.timers.silence_timeout;
  // Relayed health is up to three intervals old.
  report.is_renewal_on_time = health.is_renewal_on_time() &&
                              now - announcement.health_time < 4 * context_.timers.renewal_interval;
  report.pending_join_token = has_recent_health(host, now) ? health.pending_join_token() : 0;
  report.min_lease = from_milliseconds(health.min_lease_ms());
  report.applied_index = LogIndex(health.applied_index());
  if (health.has_min_remaining_lease_ms() && age_at_contact < kRemainingLeaseWindow) {
    report.min_remaining_lease = from_milliseconds(health.min_remaining_lease_ms());
  }
  if (health.has_tolerated_blackout_ms()) {
    report.tolerated_blackout = from_milliseconds(health.tolerated_blackout_ms());
  }
  return report;
}

}  // namespace qfence

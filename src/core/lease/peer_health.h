#pragma once

#include <random>

#include "core/lease/contact_period.h"
#include "core/lease/context.h"
#include "core/lease/host_table.h"

namespace qfence {

// The latest health that each host announced. The leader queries other voters for hosts that it
// does not hear, so that a host behind a partial partition still receives placements.
class PeerHealth {
 public:
  explicit PeerHealth(LeaseContext& context)
      : context_(context), random_(context.options.random_seed) {}

  void handle_view(const LeaseView& previous, MonotonicTime now);
  // Call before each datagram and each output. A gap between two calls is a stall of this host.
  void detect_stall(MonotonicTime now);
  // True if a datagram that is read at `time` may be as old as the last stall.
  bool may_be_backlog(MonotonicTime time) const { return time <= backlog_end_time_; }
  // `time` is when the host was heard first-hand, here or by the voter that relayed it, and
  // `delay` the estimated time in transit.
  void record_health(HostId host, const lease_pb::HostHealth& health, MonotonicTime time,
                     Duration delay);
  // For a renewal in an aggregated round, which carries no other health.
  void record_heartbeat(HostId host, bool holds_lease, MonotonicTime time, Duration delay);
  // True unless the host is known to have been alive within the last unreachable_timeout.
  bool is_stale(HostId host, MonotonicTime now) const;
  Duration get_contact_duration(HostId host) const {
    return peers_.get_value(host).contact.get_duration();
  }

  // Sends nothing if the health of every voter is recent.
  void send_query(const std::vector<HostId>& recipients, MonotonicTime now);
  void handle_query(HostId from, const lease_pb::HealthQuery& query, MonotonicTime now);
  // Omits the hosts whose health is not recent.
  void send_health(HostId recipient, const std::vector<HostId>& hosts, MonotonicTime now);
  void handle_reply(const lease_pb::HealthReply& reply, MonotonicTime now, Duration delay);

  // True if the host announced a usable lease within the last two renewal intervals.
  bool claims_lease(HostId host, MonotonicTime now) const;
  // True if the host announced after `time` that it reaches a majority, and that it waits for the
  // log entry of its join or for its first lease.
  bool was_joining_since(HostId host, MonotonicTime time) const;
  // When a view last showed that the host had confirmed an arm.
  MonotonicTime get_arm_time(HostId host) const { return announcements_.get_value(host).arm_time; }
  // Null unless the host announced its health within the last silence_timeout.
  const lease_pb::HostHealth* find_health(HostId host, MonotonicTime now) const;
  // The time in transit of the leader's latest health.
  Duration get_leader_delay() const { return leader_delay_; }
  // Increases whenever a silent host is heard again or joins.
  std::uint64_t get_return_count() const { return return_count_; }
  MonotonicTime get_contact_time(HostId host) const { return peers_.get_value(host).contact_time; }
  std::size_t count_contacts_since(MonotonicTime time) const;
  // The same without the voters that only a health reply has reported.
  std::size_t count_direct_contacts_since(MonotonicTime time) const;
  // Leaves estimated_fence_time empty.
  LeaseHostReport build_host_report(HostId host, MonotonicTime now) const;
  bool has_recent_health(HostId host, MonotonicTime now) const;

 private:
  struct Peer {
    MonotonicTime contact_time = kDistantPast;
    MonotonicTime direct_contact_time = kDistantPast;
    MonotonicTime alive_time = kDistantPast;  // contact_time, corrected for the delay.
    ContactPeriod contact;
    bool has_heartbeat = false;  // False if alive_time is only assumed.
    bool holds_lease = false;
    bool has_health = false;
  };
  // Apart from Peer, because each aggregated round updates every Peer and none of these.
  struct Announcement {
    lease_pb::HostHealth health;
    MonotonicTime health_time = kDistantPast;
    MonotonicTime join_time = kDistantPast;  // When a view first showed its incarnation.
    MonotonicTime arm_time = kDistantPast;
    MonotonicTime joining_announcement_time = kDistantPast;
  };

  Duration get_silence(const Peer& peer, MonotonicTime now) const;
  bool is_unreachable(const Peer& peer, MonotonicTime now) const;
  void raise_alive_time(Peer& peer, MonotonicTime alive_time, MonotonicTime now);
  bool may_relay_health(HostId host, MonotonicTime now) const;
  // Keeps a random run of at most `limit` hosts, so that repeated messages cover all of them.
  void truncate_hosts(std::vector<HostId>& hosts, std::size_t limit);

  LeaseContext& context_;
  std::minstd_rand random_;
  HostTable<Peer> peers_;
  HostTable<Announcement> announcements_;
  std::uint64_t return_count_ = 0;
  Duration leader_delay_{};
  MonotonicTime activity_time_ = kDistantFuture;
  MonotonicTime backlog_end_time_ = kDistantPast;
};

}  // namespace qfence

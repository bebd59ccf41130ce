#include "core/node/lease_view_builder.h"

#include <algorithm>
#include <string_view>
#include <unordered_map>

#include "base/instrumentation.h"
#include "core/log/background_tasks.h"
#include "core/log/compression.h"
#include "core/log/entry_codec.h"
#include "core/state/short_lease.h"

namespace qfence {
namespace {

LeaseConfiguration make_lease_configuration(const ConfigurationRecord& record) {
  return {.generation = record.configuration.voters.empty() ? 0 : record.configuration.generation,
          .term = record.position.term,
          .voters = record.configuration.voters,
          .lease = from_milliseconds(record.configuration.application_value)};
}

IncarnationState get_incarnation_state(const Host& host) {
  if (host.state == HostState::kOnline) {
    return IncarnationState::kActive;
  }
  return host.state == HostState::kRevoked ? IncarnationState::kRevoked : IncarnationState::kNone;
}

RenewalMode get_renewal_mode(const cluster_pb::Settings& settings) {
  switch (settings.renewal_mode()) {
    case cluster_pb::Settings::ALL_TO_ALL:
      return RenewalMode::kAllToAll;
    case cluster_pb::Settings::AGGREGATED:
      return RenewalMode::kAggregated;
    default:
      return RenewalMode::kAutomatic;
  }
}

Incarnation get_newest_revoked_incarnation(const Host& host) {
  return host.state == HostState::kOnline ? Incarnation(host.incarnation.get_value() - 1)
                                          : host.incarnation;
}

void add_short_lease(const ClusterState& state, const Host& host, LeaseView& view) {
  const std::optional<Duration> delay = get_failover_delay(state, host);
  if (delay) {
    view.min_failover_delay = std::min(view.min_failover_delay.value_or(*delay), *delay);
  }
  LeaseHostView& host_view = view.hosts[host.id.get_value()];
  if (may_mark_slots(state, host, state.get_cluster_time_ms())) {
    host_view.failover_delay = delay;
  }
  host_view.is_marked = host.short_lease.phase == ShortLeasePhase::kMarked;
  if (host_view.failover_delay || host_view.is_marked) {
    host_view.short_lease = from_milliseconds(host.short_lease.length_ms);
  }
}

}  // namespace

LeaseViewBuilder::LeaseViewBuilder(HostId self, const RaftNode& raft)
    : self_(self),
      raft_(raft),
      stored_last_index_(raft.has_skipped_recovery() ? raft.get_last_index() : LogIndex()) {}

std::shared_ptr<const LeaseView> LeaseViewBuilder::take_view(const ClusterState& state,
                                                             const WatchdogStatus& watchdog) {
  update_appended_revokes();
  if (!is_outdated_ && view_->term == raft_.get_term() &&
      view_->may_grant != raft_.is_recovering() && view_->leader == raft_.get_last_known_leader() &&
      view_->has_leader == raft_.get_leader().is_set() && view_->watchdog == watchdog &&
      latest_configuration_ == raft_.get_latest_configuration().position &&
      committed_configuration_ == raft_.get_committed_configuration().position &&
      (!awaits_durability_ || durable_commit_index_ == get_durable_commit_index()) &&
      (!stored_last_index_.is_set() || applied_index_ == raft_.get_commit_index())) {
    return nullptr;
  }
  is_outdated_ = false;
  durable_commit_index_ = get_durable_commit_index();
  applied_index_ = raft_.get_commit_index();
  latest_configuration_ = raft_.get_latest_configuration().position;
  committed_configuration_ = raft_.get_committed_configuration().position;
  if (applied_index_ >= std::min(stored_last_index_, raft_.get_last_index())) {
    stored_last_index_ = {};
  }

  LeaseView view{
      .may_grant = !raft_.is_recovering(),
      .committed = make_lease_configuration(raft_.get_committed_configuration()),
      .latest = make_lease_configuration(raft_.get_latest_configuration()),
      .leader = raft_.get_last_known_leader(),
      .has_leader = raft_.get_leader().is_set(),
      .watchdog = watchdog,
      .renewal_mode = get_renewal_mode(state.get_settings()),
      .pauses_on_lease_loss = state.get_settings().on_lease_loss() == cluster_pb::Settings::PAUSE,
      .service_links = {state.get_settings().service_links().begin(),
                        state.get_settings().service_links().end()},
      .service_link_timeout = from_milliseconds(state.get_settings().service_link_timeout_ms()),
      .term = raft_.get_term(),
      .sends_stall_heartbeats = sends_stall_heartbeats_,
      .probed_hosts = probed_hosts_};
  view.longest_lease = std::max({view.committed.lease, view.latest.lease,
                                 from_milliseconds(state.get_data().metadata->longest_lease_ms)});
  add_hosts(state, view);
  refuse_stored_revocations(state, view);
  add_appended_revokes(view);
  if (view_ && *view_ == view) {
    return nullptr;
  }
  view_ = std::make_shared<const LeaseView>(std::move(view));
  return view_;
}

// An entry can commit in a later term than its own. If a restart loses that term, the leader of a
// term in between can still overwrite the stored entry.
LogIndex LeaseViewBuilder::get_durable_commit_index() const {
  return std::min(raft_.get_durable_index(),
                  raft_.is_term_durable() ? raft_.get_commit_index() : durable_commit_index_);
}

void LeaseViewBuilder::add_hosts(const ClusterState& state, LeaseView& view) {
  awaits_durability_ = false;
  std::unordered_map<std::string_view, std::uint32_t> rack_indexes;
  // An id without a host was removed, so all of its incarnations are refused.
  view.hosts.assign(state.get_next_host_id().get_value(),
                    {.refused_through = Incarnation(UINT64_MAX)});
  for (const Host& host : state.get_hosts()) {
    const Incarnation revoked = get_newest_revoked_incarnation(host);
    const bool is_durable = host.revoked_revision <= durable_commit_index_;
    awaits_durability_ |= !is_durable;
    view.hosts[host.id.get_value()] = {
        .incarnation = host.incarnation,
        .state = get_incarnation_state(host),
        .refused_through = revoked,
        .reportable_through = is_durable ? revoked : Incarnation(),
        .rack_index =
            rack_indexes.try_emplace(host.spec->rack(), rack_indexes.size()).first->second,
        .may_be_disarmed = host.may_be_disarmed,
        .join_token = host.join_token,
        .revoke_index = host.state == HostState::kRevoked ? host.revoked_revision : LogIndex()};
    add_short_lease(state, host, view);
  }
}

bool LeaseViewBuilder::is_uncommitted(LogIndex index, Term term) const {
  return raft_.get_commit_index() < index && index <= raft_.get_last_index() &&
         raft_.get_entry(index).term == term;
}

// Decodes each uncommitted entry once, unless the log is truncated.
void LeaseViewBuilder::update_appended_revokes() {
  if (!is_uncommitted(scanned_index_, scanned_term_)) {
    scanned_index_ = raft_.get_commit_index();
  }
  is_outdated_ |=
      std::erase_if(appended_revokes_, [&](const AppendedRevoke& revoke) {
        return revoke.index <= raft_.get_commit_index() || revoke.index > scanned_index_;
      }) > 0;
  while (scanned_index_ < raft_.get_last_index()) {
    scanned_index_ = scanned_index_.get_next();
    scanned_term_ = raft_.get_entry(scanned_index_).term;
    // Only a request is this large. A revocation that is skipped here takes effect at its commit.
    if (get_uncompressed_size(raft_.get_entry(scanned_index_).payload) > kMaxStepWorkBytes) {
      continue;
    }
    const cluster_pb::Entry entry = decode_entry(raft_.get_entry(scanned_index_));
    for (const cluster_pb::Command& command : entry.commands()) {
      if (command.has_revoke()) {
        appended_revokes_.push_back({scanned_index_, scanned_term_, HostId(command.revoke().host()),
                                     Incarnation(command.revoke().incarnation())});
        is_outdated_ = true;
      }
    }
  }
  const LogIndex durable_index = raft_.is_term_durable() ? raft_.get_durable_index() : LogIndex();
  is_outdated_ |= std::exchange(term_durable_index_, durable_index) != durable_index &&
                  !appended_revokes_.empty();
}

// A voter that refuses and reports before the commit saves the fence one round trip.
void LeaseViewBuilder::add_appended_revokes(LeaseView& view) const {
  for (const AppendedRevoke& revoke : appended_revokes_) {
    const LeaseHostView current = view.get_host(revoke.host);
    // This host keeps renewing its own lease, because the entry may still be overwritten.
    if (revoke.host == self_ || current.state != IncarnationState::kActive ||
        current.incarnation != revoke.incarnation) {
      continue;
    }
    LeaseHostView& host = view.hosts[revoke.host.get_value()];
    host.refused_through = std::max(host.refused_through, revoke.incarnation);
    // view.longest_lease omits any configuration between the committed and the latest one.
    if (revoke.term == view.term && revoke.index <= term_durable_index_ &&
        latest_configuration_ == committed_configuration_) {
      host.revoke_index = revoke.index;
    }
  }
}

// Several commands revoke, so the entries are applied to a copy instead of being inspected.
void LeaseViewBuilder::scan_stored_entries(ClusterState state, LogIndex last_index) {
  QFENCE_PROBE("node_stored_entries_scanned");
  stored_revocations_.clear();
  for (LogIndex index = applied_index_.get_next(); index <= last_index; index = index.get_next()) {
    for (const HostId id : state.apply(index, decode_entry(raft_.get_entry(index))).changed_hosts) {
      if (const Host* host = state.find_host(id);
          host != nullptr && host->state != HostState::kOnline) {
        stored_revocations_.push_back({index, id, get_newest_revoked_incarnation(*host)});
      }
    }
  }
}

// A daemon that skips recovery grants before it learns the commit index. Its previous run may have
// reported a revocation that is stored but not applied yet, so it refuses every stored one.
// Each term needs a new view. A scan for each could outlast the election, and so repeat for good.
void LeaseViewBuilder::refuse_stored_revocations(const ClusterState& state, LeaseView& view) {
  const LogIndex last_index = std::min(stored_last_index_, raft_.get_last_index());
  if (last_index <= applied_index_) {
    return;
  }
  // Two logs that agree in one position agree in all entries up to it.
  const LogPosition position{raft_.get_entry(last_index).term, last_index};
  if (std::exchange(scanned_stored_entry_, position) != position) {
    scan_stored_entries(state, last_index);
  }
  for (const auto& [index, host, refused_through] : stored_revocations_) {
    if (index > applied_index_) {
      QFENCE_PROBE("node_stored_revocation_refused");
      view.hosts.resize(std::max(view.hosts.size(), host.get_value() + 1));
      view.hosts[host.get_value()].refused_through = refused_through;
    }
  }
}

}  // namespace qfence
